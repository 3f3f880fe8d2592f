# The steps for a cold copy failed if hosts had been replaced since

**Fixed.** 0.3.0 had it. No message was affected.

**Found by** an independent test of the operator's tools, which followed the manual on real nodes.

**How it showed.** With all three hosts replaced since the copy, no command reached a node. With one, `join --replaces 1` was refused: "the cluster file has no node 1".

**Cause.** The manual went on with today's `cluster.json`, from which `nodes remove` had taken the nodes that now ran again. And `join` looked for the replaced node in that file, and not in the cluster.
By reading, it would also accept a node that only the file had, and drain the newcomer if that got the same ID.

**Fix.** The steps make the file list the nodes that were started. They also keep a removed host's `node.yaml` and `tls/`, and remove the directories of later nodes, which `join` would refuse. `join` asks the cluster.
A first draft copied whole directories, but that puts the secret beside the data that it encrypts.

**Tests.** `JoinTest.theClusterAndNotItsFileSaysWhichNodesCanBeReplaced`. A script followed the new steps on real nodes, with one host and with all three replaced, their directories deleted and the admin key rotated. It used no TLS, and no new addresses. If the authority was replaced after a node was removed, that node has a certificate of the old one; that was not tried.
