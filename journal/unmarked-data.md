# Data that does not say whose it is

**Decision.** A directory with no `owner` file runs only if its contents leave one possible writer, and that is the starting node. If they leave several, the node stops and names `tideq adopt`.

## The problem

Formats 1 and 2 record neither the cluster nor the node. The check looked for proof that a directory was another's, and started on everything else.
Two rounds of review each found directories with no such proof ([one](bugs/foreign-data-directory.md), [two](bugs/founder-adopted-joined-data.md)), and each added a rule. What remained was called impossible: two founders that have met nobody write the same bytes.

It is impossible to tell them apart, but not to be safe. The default was the wrong way round.

## Options

| Option | For | Against |
|---|---|---|
| More rules that prove another's writing | No step for anyone | Some directories have no proof, so it never ends. |
| Adopt every unmarked directory by hand | No judging code at all | A step on each node of every old cluster, and after any damage to `owner`. An operator who must always say yes stops looking. |
| Ask the peers, who have sighted the directory's runs | Settles more cases | The greeting is what does the harm: its sightings make sound peers suspect. And after a full restart the peers are unjudged too. |
| **Eliminate writers, and ask only if several are left** | The six directories kept from formats 1 and 2 start unaided | A cluster with no tenant's key needs the step on each node, since only a sealed key shows the secret. |

## How it judges

`Provenance` starts from the members in the directory's own copy of the catalog. It strikes out those that the directory has sighted, and those that can never have had one of its replicas.
If some of the rest are placed on exactly its replicas, the others go too. Without that last step a grown cluster would need the operator, since a shard that has moved once may have been anywhere.
That step is evidence, not proof, so it never calls a directory another's: a node that it strikes out can still adopt.

A directory in which no group has data starts unasked. It equals the node's own before its first run, and a crash in an empty node's first start can leave one.

`adopt` refuses data that is known to be another's, so the operator can only settle a doubt.
