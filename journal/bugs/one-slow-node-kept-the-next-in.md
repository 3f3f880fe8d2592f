# While one node was ejected, no other could be

**Fixed.**

**Found by** [a run on 27 machines](../the-tail-on-27-machines.md). A host took over half of one node's cores for 30 s, and its round trips were 60 to 100 ms where its partners' were 10. It kept all its leads, and their sends took up to 5 s.

**Cause.** No node was ejected beside a partner that was, so that an overload could not topple one after another. That suits three nodes. Among 27 each has about twelve partners, and on those hosts one of them was ejected nearly all the time. We infer that this was the cause there: a partner was ejected throughout, and nothing logs why a node stays.

**Fix.** A node stays only while a sixth of its partners are ejected. Nothing changes for a node with up to six.

**Test.** `SlowNodesAmongManyTest`, which failed without the fix.

**Cost.** With twelve partners, two neighbours can be out at once, and the others then lead a sixth more.
