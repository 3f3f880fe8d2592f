# One full disk widened a small queue for good

**Fixed.**

**Found by** a tester (a model), on four real nodes of 0.4.0.

**How it showed.** A stray file filled one disk for 100 s. A queue of under 2 MB was widened to four parts, though its other two disks were almost empty.

**Cause.** A shard counted as deep if any of its replicas had less room than three times its bytes. On a full disk that holds for any size.

**Fix.** Most of its replicas must have that little, since a shard takes sends by the room of its majority.

**Cost.** A deep shard with one small disk is no longer widened. By reading, stray files on two of a shard's disks can still widen a small queue, if it grows meanwhile.

**Test.** `DeepWideningTest.oneDiskThatAnotherProgramFillsWidensNoSmallQueue` failed before.
