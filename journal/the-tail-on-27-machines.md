# The tail, on 27 machines

## The questions for separate machines

[The last runs](the-brief-on-27-machines.md) held the peak's rate, and not its latency. Each question needs the peak as its background, and that takes 27 nodes of eight cores, 39 generators of four, and one machine for the store and the checker.

1. Why does the tail grow within 20 s of a gather's start, and which disks fill? Nobody traced that.
2. What stalls while a node is rebuilt on 2 billion messages, and does the rebuild end? Can one cut of them be stored and verified?
3. With nothing set by hand and every queue counted, what are the p99 and the slowest send of ten minutes at 150,000, beside a bare round trip?
4. What do a starved machine and a rolling restart cost?

The first two run first, to be traced. All run again on the mended build.
