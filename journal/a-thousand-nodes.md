# A thousand nodes

## The question for separate machines

Do 1,000 nodes with 60,000 queues form, serve, revoke a key, lose a zone and roll, and does an idle node use under 5% of a core? That was last tried on 0.1.0, with 16,000 queues.
Since then nodes have come to watch each other's disks, share out quotas and report usage. A thousand JVMs need 250 GB, which one machine lacks.
