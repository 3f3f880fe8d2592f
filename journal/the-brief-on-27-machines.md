# The brief's numbers, on 27 machines

## The questions for separate machines

[The first runs](where-the-time-goes.md) left these untried. Each needs the peak as its background, which takes about 370 cores.

1. Does the shipped balancer carry all of the peak, if it has cores of its own?
2. Do 100,000 clients that resend after a failover each get one message, and what do their neighbours feel? The same for a sweep of 50 million records.
3. Can 4 KB bodies be gathered beside the peak until the disks are 70% full, and be drained beside it at 100,000 a second?

And these failed, or were flawed, and have been worked on since. They wait for the final build.

4. Ten minutes at 150,000 with backups on, and the ceiling.
5. A true power cut, a starved machine, a zone's loss and return, and a rolling restart as the manual has it.
6. Does the peak hold on [2 billion](two-billion-on-27-machines.md) while a node is replaced?
7. Is `status` right on [1,000 nodes](a-thousand-nodes.md), and does an idle one use under 5% of a core?

The cluster is again 27 nodes of eight cores, 39 generators and one machine for the checker. For the first three questions the generators have six cores and not four, since each also runs a balancer or a second load.
