# Where the other half goes, on 27 machines

## The question for separate machines

Nine separate triples of 8-core machines would carry 314,000 messages a second. One cluster of the same 27 reached 170,000. One machine cannot say why: it has 32 cores where this needs 370,
and no tunnel. So, on the same 27 machines and in the same half hour:

1. What does the network alone carry when each generator calls three nodes, and when it calls all 27?
2. What do nine triples carry, and one cluster?
3. At the cluster's ceiling, which thread of which machine is full?
4. With no `Width` set, how long does a queue with 9% of 150,000 a second wait, and how even are the leads?

The first run answered those, and left these for a second:

5. Do shares of leads, in place of all or nothing, end the cascade of slow nodes? The simulator's links have no capacity, and loopback has no tunnel to fill.
6. What do longer turns, routed wide queues and another congestion control each gain, where packets are what is short?
