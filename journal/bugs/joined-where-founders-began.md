# A new node was given the addresses at which removed founders began

**Fixed.**

**Found by** an independent test of the operator's tools, in four forms.

| After | What happened |
|---|---|
| A cold copy's founder was replaced | A node that joined the copy served the original, and deleted its message. |
| A cluster moved, and its three hosts were replaced | At the next restart every link was refused. |
| All founders were replaced, and one had moved | A new node often never linked. |
| A node that had joined was moved | A newcomer never linked with it. |

**Cause.** `join` took a removed founder's address from `founding.yaml`, since the cluster no longer listed it, and wrote no `movedNodes`. Founders' addresses are what tells a copy from its original.

**Fix.** `ListNodes` gives the addresses in the answering node's settings, and `join` takes all of them from there (`Whereabouts`). Once no founder is left, members need agree on only one, so clusters whose settings have drifted link again.

**Not built.** A shard still answers a linked node that its catalog does not list. A guard was written, but not tested, and is left out.

**Test.** `CopiedClusterTest.aNodeJoinsWhereARemovedFounderWasLastAndNotWhereItBegan` fails without the fix. The four cases on real processes pass. The looser comparison has no test of its own.

**Cost.** If a founder has been removed, this `join` refuses the answer of a node on 0.3.0.
