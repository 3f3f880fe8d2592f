# `join` added a node that lacked the master keys

**Fixed.** 0.3.0 had it.

**Found by** an independent test of the operator's tools.

**How it showed.** With no `master-keys` beside the cluster file, `join` exited with 0. The node became ready, and answered sends and receives with 400.

**Cause.** `join` copies that file, and one that does not exist has no keys.

**Fix.** Before the cluster is told, `join` makes the check of `encryption new-key`: the file must have every added key that a node has. A cluster that never added one needs no file. A node of 0.2.0 cannot list keys, but then nothing is encrypted.

**What is left.** A key that only stopped nodes have is not seen. `status` names the nodes that lack it once they are back.

**Test.** `JoinTest.noNodeIsAdmittedWithoutTheMasterKeysThatTheOthersHave`. The command was also run against real nodes of 0.2.0 and 0.3.0.
