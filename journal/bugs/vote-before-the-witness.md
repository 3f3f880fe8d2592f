# A rolled-back replica voted before its witness was heard

**Fixed.**

**Found by** an independent tester of consensus. A node's volume went back to a snapshot, and it started together with a node that was behind. The third
was up, and 150 ms away. The two elected a leader: 40 of 120 acknowledged sends were lost, and the third node exited.

**Cause.** A start trusted its disk until a greeting said otherwise, and waited for no greeting.

**Fix.** `RollCall`: after its start a replica gives no vote or acknowledgement until each other voter has answered, refused its link, or been silent for 5 s.

The same mistake had two more forms:

- A leader commits on its own sync, and tells of that sync up to 100 ms later. No witness could show a rollback of so little, and the manual listed it as a limit.
  A former leader now compares logs in the roll call, and helps no shorter log to win.
- Two replicas that were given up in `accept-loss` elected each other before they had heard the survivor. Its answer now brings its term first.

The node that exited used to stay up at its next start, since `RaftLog.contains` took any entry below its base for its own. It now stops if the leader's entry there has a later term than its base.

**What cannot be fixed.** [Two replicas that were given up](gone-replicas-served.md), and that hear from nobody who knows, must serve.

So must [a machine that is restored with its memory](restored-with-memory.md).

**Tests.** `RollCallTest`, and `ScriptedPeersTest.replicaWhoseAppliedEntriesTheOthersForgotStopsAndAgreesToNothing`.

**Cost.** A replica that starts while another voter is silent, and does not refuse connections, counts toward nothing for 5 s. Two new peer messages.

**Two tests of the stream were changed.** The roll call shifted their random draws, and they failed. Both also fail without it under other seeds.

| Test | Failed without the roll call | Why | Now |
|---|---|---|---|
| `RepairTest.anInterruptedSnapshot...` | 16 of 30 seeds | Its bound of 700 bodies left out the second donor's batches. | The bound is computed from the batches in flight: 756. |
| `StreamWritesTest.twoFullDisksRefuse...` | 9 of 300 seeds | It took the first refusal for a lasting one, though dead records could still be freed. | It fills until refusals have lasted 3 s. |
