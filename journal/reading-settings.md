# Reading settings files

**Decision.** `YamlBinder` reads YAML's node graph by the type of each setting. Jackson only writes.

## The problem

A hosts file with `zone: &z west` and `zone: *z` made the zones `west` and `z`. Two zones passed for three, with no warning, and the placement is fixed at the founding.
Jackson reads YAML as a stream of JSON tokens, and hands an alias on as its name. The same detour guesses a scalar's type from its looks, so `zone: 1.10` became `1.1`. And it drops tags, so `!env RACK` named the machine `RACK`.

## Options

| Option | Outcome |
|---|---|
| Refuse aliases, with a pass over the parser's events | It mends one row. Each other guess would need a rule of its own, and messages would still have no lines. |
| Load with SnakeYAML, and give Jackson the maps | Aliases work, but `1.10` has become a number before anyone knows that a zone was wanted. |
| **Compose with SnakeYAML, and bind the nodes to records** | About 170 lines, in place of 60 that put Jackson's messages into our words. Text is never converted, and every message has its line. |

`<<` is YAML 1.1, and is refused as an unknown setting. So is a number with a leading zero, which the two versions read differently.

## Names

What decides placement is compared as text, so each thing needs one spelling. A host is put in lower case, and an address in its shortest form, before it names a machine.
A host's last label may not be a number, or `127.0.1.256` would pass for a name. Guava's `InternetDomainName` was not used, since it refuses a single label that begins with a digit, as a container's name may.
A zone keeps its case, since operators match it against their provider's names. Two that differ only in case are refused.
