# A new node took the founding key while its copy of the catalog arrived

**Fixed.**

**Found by** an independent test of the operator's tools. After `admin-key rotate` in a cluster of 3,000 queues, a joined or wiped node started while its peers were out of reach. When they answered, the founding key got a backup of the catalog through it, for about half a second. 0.3.0 has it too.

**Cause.** Admin calls wait until the node has a copy, since the founding key stands in while the catalog shows no other. `Catalog.hasCopy` was true after the first page. Pages come in the order of their changes, so the rotation came last.

**Fix.** A copy counts once it has been whole. That also holds for readiness and for `accept-loss`.

**Rejected.** Asking whether it has been whole since the node started. A lone survivor that had crashed between two later pages could then never accept a loss. So a whole copy that takes such a page notes that on disk, in a row that 0.3.0 ignores.

**Test.** `CatalogCopyTest.firstPagesAreNoCopyToServeFromButLaterOnesLeaveItOne`, which fails with the former rule. The finder's script passes on real nodes, joined and wiped.

**Cost.** A node that 0.3.0 left between two pages takes no such admin call until it has finished its copy, from the catalog or from a peer.
