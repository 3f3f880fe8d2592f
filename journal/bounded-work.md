# Work whose cost a tenant chooses

**Decision.** JSON within messages is read in place by a scanner of our own. A tenant's calls of SNS are timed, and take turns with the rest of their loop.

Budgets counted calls and bytes. So legal calls [stalled every node](bugs/costly-policies-stalled-nodes.md) or [ended one](bugs/one-call-ended-a-small-node.md). The options below were reasoned about, and only the chosen ones were built.

## Reading a message

| Option | Verdict |
|---|---|
| Jackson's tree, with lower limits | A valid body past a limit must be dropped or refused. |
| Jackson's stream, with no limits | It keeps an object for each open bracket, and a message can open a million. |
| A tree of only the paths that filters name | One such path can hold half a million values. |
| The request parser's tape | 32 bytes a value, and it recurses. |
| **A scanner with a bit for each level, and the places of the named values** | Chosen. An item of an array is a range of places, so "one item must match all keys" is a binary search, and both spellings of a dotted key land in one list. |

## Time

| Option | Verdict |
|---|---|
| Only make each algorithm cheap | Done too, but 64 calls of 10 ms still make one long turn, and the next costly step would be found by a user. |
| Count steps in every parser | Exact under simulation, but each new piece of work must remember to count. |
| A pool of threads | A publish views its loop's parser, so it would be copied, and a small node has no core to spare. |
| The loop's background steps | They run in order, so a tenant's long steps would crowd out catch-up. |
| The wall clock | A collector's pause would be charged to whoever was running. |
| **The thread's processor time** | Chosen. It takes a system call, so sends, receives and deletes go without. Their cost follows their bytes, and one policy. |
