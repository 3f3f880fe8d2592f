# The figures of 0.4.0

**A record** of every run behind [the manual's figures](../docs/performance/one-machine.md). "Old" is the last release, `641eee0c`. Unless a section says otherwise, the machine was a quiet virtual one with 32 EPYC cores and one disk.

## Other queues

Build `6efabdde`, with the settings of [the last comparison](peers-in-0.3.0.md). Each system had five cores, and its driver five more. To fit the time, two ran side by side: the two builds of Tideq, then Kafka and unbatched Pulsar, then Tideq's batches and Pulsar's.
In all 18 runs every message was delivered once and unchanged, with no error.

```sh
benchmarks/peers/run.sh WORK SYSTEM SETTINGS --phases half,half,saturate --rate 3000 --warmup 10 --duration 15
```

| System | Messages/s | µs a message | Of which compiling | Server cores | At 3,000/s: µs | Send p50, ms | Send p99 |
|---|---|---|---|---|---|---|---|
| Old, single calls | 17,138; 16,814; 19,053 | 186; 194; 167 | 8; 11; 6 | 3.2; 3.3; 3.2 | 730; 731; 693 | 2.4; 2.3; 2.3 | 31; 5.1; 5.9 |
| New, single calls | 17,149; 16,631; 19,146 | 184; 184; 163 | 6; 9; 6 | 3.2; 3.1; 3.1 | 657; 673; 673 | 2.4; 2.3; 2.2 | 26; 5.5; 4.5 |
| Kafka, flushing | 17,367; 15,271; 18,741 | 245; 228; 223 | 9; 9; 10 | 4.3; 3.5; 4.2 | 1,492; 1,431; 1,432 | 227; 666; 272 | 919; 1,424; 992 |
| Pulsar, unbatched | 9,705; 11,293; 12,057 | 487; 380; 387 | 14; 15; 14 | 4.7; 4.3; 4.7 | 1,350; 1,377; 1,372 | 4.6; 5.0; 4.6 | 73; 47; 31 |
| Pulsar, batching | 23,526; 39,189; 47,237 | 85; 70; 59 | 16; 13; 8 | 2.0; 2.8; 2.8 | 629; 555; 549 | 388; 386; 383 | 1,005; 1,004; 1,004 |
| New, batches of 10: **spoiled** | 8,601; 2,936; 4,598 | 132; 237; 200 | 29; 91; 75 | 1.1; 0.7; 0.9 | 409; 388; 356 | 1.7; 1.6; 1.6 | 14; 19; 21 |

**Pairing the two batching systems was a mistake.** Tideq's nodes were mostly idle, and Pulsar too was slower than ever before. We infer that they filled the disk's bandwidth, and that Pulsar's 32 times larger window took most of it. The disk was not watched.
To rule out a fault of the build, both builds then ran batches in turn, with their driver, on three cores of a busy machine. They warmed for 25 s and were timed for 10. The manual has the new build's CPU from these.

| Batches of 10 | Messages/s | µs a message |
|---|---|---|
| Old | 18,851; 18,893; 19,998 | 102; 100; 96 |
| New: `2cbe1669` twice, then `8a7e8f60` | 24,401; 22,321; 23,936 | 84; 96; 84 |

Single calls cost 1 to 5% less than on the last release, where the goal was 96 µs. NATS, RabbitMQ, Kafka's default and the kills were not run again.
