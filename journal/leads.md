# Leads

Suspicions that nobody has followed to an end. Most come from reading, or were seen once. None has a test.

## Loss and wrong answers

- Three cases in which a [half-done salvage of 0.2.0](finishing-an-old-salvage.md) can bring a message back were reasoned, and not run.
- One real run listed 2 orphans of 8, and kept no logs. Its cut may have come late. Five others listed all 8, and so did three on 0.4.0 that also checked each queue against the recovered catalog. A queue that some copy of the catalog had heard of is no orphan, which would explain it.
- Two logs of one term are told apart only once both have applied its first entry. What happens before that was not tested.
- Not run against the rules for [diverged replicas](bugs/paused-witness.md): two nodes that were named as gone and are cut off while the survivor is drained; a false divergence by `beginsAfterEraOf` after 128 terms. Nor was a lost deletion run beside 0.3.0.

## Stalls and refusals

- Soon after an accepted loss, a send once got 503 for 60 s with only one node cut off. No logs were kept, and four complete runs did not repeat it. It is unexplained, and may have been the test's own fault.
- PHP did not trust the cluster through `AWS_CA_BUNDLE`, and an empty signing region gets `SignatureDoesNotMatch`.
- A move task can fail while moves wait for a dead shard. A new one to a sound destination should then move nothing.
- Never explained: sends of up to 38 s when [a zone returned](the-peak-on-27-nodes.md), the stalls of [starved machines](timing-faults.md), and those of [earlier builds](bugs/stalls-of-earlier-builds.md).
- If one loop stands still for a second while memory for requests is half spent, another may take its uploads for stalled.
- A node just cut from the catalog once served no new key for 12 s. In 20 simulated runs, 12 with a busy catalog, it took under a second.
- With syncs of 1.5 s on all disks, a heartbeat once took over 10 s.
- With syncs of 1.5 s, a retried `SetQueueAttributes` got 503 after 0.2 s, 8 s after a full restart.
- An unready node that was cut from the catalog and its neighbours took up to 22 s to learn of a resume.
- On a quiet node a dead part may take long to count as down, and two short stalls with no call between them count as one.
- A node that is short of room may copy segments round and round under a very small `maxDiskMb`.
- The notes of retried calls can take three times the room that they did, which nobody has measured on a node of 256 MB.
- A plain first start once logged that a peer "may belong to a copy".
- After the last fix for small uploads, a neighbour's large send was refused once, on a very busy machine.
- Once in eight runs, on a busy machine, a cluster of four was not ready 120 s after two of its nodes woke from a pause of 40 s, with a deletion under way between them. Its logs were not kept.
  In 19 more runs it came three times, all in one moment, and there the paused nodes had exited with SIGHUP. Linux sends that to the stopped members of an orphaned process group, as a background job's can be. So it is most likely a fault of the script's shell.

## Overload and topics

- One `rolling-upgrade --small` on a machine at a load of 130 broke `NOTHING_LOST` seven times. All seven messages were still stored under a worker's lease of an hour, with no delete in the history.
  We infer that early 503s used up the SDK's attempts. Those are now given only when 256 calls wait.
- At a load of 150, three scenarios broke `KEEPS_SERVING`: `random` with seed 1 by those early 503s, and `random` with seed 3 and `cleanup-race` by one call each that "cannot be told from a late attempt". Those two were not traced.
  `clock-jumps` did the same at a load of 78, and its history shows the call: a change of visibility to 1 s with no ID, 2.1 s after one to 4 s, answered in 92 ms. All clocks were ten minutes slow. So `ReceiptUse.mayBeOvertaken` found it a repeat or held up, and we do not know which.
- Sends paused for 6.5 s, twice, when a partner died just after a wiped node had asked for its first lead. Its other shards were probably not yet rebuilt.
- Each former part of each widened queue copies its whole shard's filter. By reading, those can hold an eighth of the dedup memory for 315 s, and are not given back under pressure.
- `NewcomersTest`'s older cases run only at full load, where no helper thread is used.
- HAProxy's health checks share its address with its other dials, so they may starve in a storm of handshakes.
- A publish batch may exceed the topic's 256 KiB in total.

## From the tests of 0.4.1

Testers (models) left these untried, or saw them once.

- **Core:** a revocation that is confirmed before it is durable. A `--gone` node that drops lost sends unreported. Clusters of one and two nodes that grow under faults. Running out of file descriptors, as a cause of files that will not open. Two low ages of the oldest message, and one 503 for a late attempt, in a record.
- **Clocks:** five or more nodes with a wrong one. `Sampler` opens a period by the date, and `History.record` drops every frame that overlaps it. A clock that jumped ahead may stop a key's last use from being noted.
- **Restores:** a kill or a full disk as `restore` writes `node.yaml`, since `PrivateFiles.create` is not atomic. `backup start` undoing itself on a stale problem. Spare bodies are sought in one chain only. The cut that is restored after sealing may be newer than the one that was checked. An unfinalized cluster once could not tell which purge was meant.
- **Recovery:** `format` on a joined node that founded an added shard. `accept-loss` from a survivor with a damaged log. `salvage` of a copy that lacks a file of its log had written nothing after 12 minutes, and one flipped bit kept 150 sound messages of a topic out of a salvage, which said so.
- **Clients:** `OverLimit` on a long poll may end a Celery worker. `QueueTarget.noteAnswer` takes `KmsInvalidState` as proof that no earlier attempt was stored. `byteHours` across an outage of the catalog. A current SDK for Go.
- **Short disks:** seed 3000047 met what is left of the catch-up on full disks, with chunks of 512 bytes. The simulator's chapter now leaves that size out, so nothing runs it, and the test that is expected to fail starts below the bound for claims. A second reader called that honest but less strict: it should come back as an expected failure.
- After a rolled-back disk, draining the diverged node began no move of its shard in 120 simulated seconds. `isLost` ignores read errors on a lone node, so a search may skip sound messages.
