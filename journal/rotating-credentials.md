# Rotating the cluster's own credentials

**Decision.** Later admin keys are random, and sealed in the catalog. Certificates are shut out by replacing the authority. The cluster's secret cannot be rotated.

## The admin key

It was derived from the cluster's secret, which is permanent, so a leaked `cluster.json` meant a new cluster. The options
were reasoned about, not measured.

| Option | Why not, or why |
|---|---|
| Derive it from the secret and a generation number in the catalog | A lost key could be derived again. But so could every future key, by whoever once read a `node.yaml`. |
| A list of keys in `node.yaml` | Needs an edit on every node, and nodes can disagree unnoticed. |
| Random keys, sealed in the catalog like tenants' | Chosen. The price is that a lost cluster file cannot be made again. |

- **Two calls, not one.** Tenants' keys rotate in one step, because the admin can always issue another. If the one answer that
  holds the new admin key were lost, the operator would be locked out when the grace ended. So the key is made and saved first,
  and itself signs the call that retires the rest.
- **That call retires all other keys**, not just the last: a thief may have made keys of their own.
- **A key in its grace may not change the keys.** Otherwise a thief would use the hour to make an heir, and two operators could
  retire each other. Each change rewrites the asking key's entry, so of two that race, one fails.
- **The derived key counts only while the catalog has no admin key.** That needs no marker that must be kept for ever. A wiped
  node has an empty copy, though, and would have let the derived key create a tenant. So admin actions wait for a copy, and check
  the key again.
- `join` compared the cluster file's key with the derived one, to catch files of different clusters. It now asks the cluster for
  the derived key's ID.

## What nodes know each other by

A link beyond loopback needs both the secret and a certificate, so replacing the authority is enough to shut a stolen node out.
Nodes already read several authorities from `ca.pem` and reloaded their own pair, so all that was missing was a command that issues
the files. It changes no node: the authority's key must stay off the nodes, and a cluster that handed out new certificates over its
own links would hand one to the thief too.

Reloading `ca.pem` live would save the first round of restarts but not the second, which closes the links that are open. A second,
changeable secret for links was dropped too: it would add a way to split the cluster, and protect only loopback.
