# Stopping a node without failing a call

**Decision.** On SIGTERM a node hands its leads over one by one, serves until its long polls have run out, and only then closes its port and ends each connection with an answer.

SIGTERM handed a node's leads over and then ended the process. Other nodes' clients noticed nothing, but its own had their calls cut off halfway. An SDK's retry hides that,
and only fault tests with SIGKILL existed, so nothing showed it. A client that does not retry could not know whether its send was stored.

The first fix closed its port after the hand-over, and marked every answer `Connection: close`, for a second at most. It then hands over again, since steering gives a lead back
to a preferred node after 2 s of keeping up.

Long polls that outlasted the second were cut. Answering them empty was reasoned about and dropped: a claim could be on its way, and its messages would stay hidden for
their timeout, while the retry of a cut call asks for that claim.

## Under load

`bin/stress restart` has nine nodes of one core, and 3,300 idle polls on each. At 16,800 messages a second, one stop showed three faults:

| When | What | Slowest call |
|---|---|---|
| All seven leads leave at once | Their heirs get every waiting poll again, and the clients that follow the leads, in the same moment. | 606 ms |
| The port closes, before a balancer's next check | 81 attempts fail. | 651 ms |
| The process exits | 3,300 polls are cut, and all their workers shake hands elsewhere. | 1,212 ms |

| Option for the polls | Verdict |
|---|---|
| Cut them gradually | Reasoned about only. Each is still a failed call. |
| Cancel each at its shard, and ask again with no wait | Reasoned about only. It is safe, but needs a new path through the router and wide queues, and its own pacing. |
| **Wait for them** | Chosen. They end within 20 s, spread as they came. A rolling restart takes that much longer for each node, which is a full replica meanwhile. |

Leads now leave over up to 4 s, by the loop's load. The generator checks its nodes every 2 s, as the shipped balancer does; before, it could learn of a stop only by failing.
At 13,000 a second, two stops then failed no attempt, and the first one's slowest call took 142 ms. That run also had [trap limits of 0](kills-and-returns.md), and these changes were not timed apart.

A node that must keep a lead does not wait. It is alone, or the whole cluster is stopping.

## The test

`RollingRestartTest` turns the SDK's retries off. It cannot demand that no connection ever fails, since a client may reuse an idle one just as it closes. Such a call goes to the next node
as a new call, with no dedup ID. Had it been cut off halfway, a message would be doubled or hidden, and the test looks for both.

## An upgrade

Nine nodes on 12 cores shared with other work, at 1,200 messages a second over 60,000 queues, went from one build to another some commits later with `benchmarks/hosts/upgrade.sh`.
It took 119 s: for each node 2 to 4 s to ask `can-stop`, 1.1 to 1.3 s to stop, and 7 to 11 s until ready. All 182,115 messages passed the checks, and the longest stall was 1.2 s.
No attempt got an error answer. 534 found the port closed, and 38 lost their connection, as a long poll does; none needed over three attempts.

The two builds spoke the same protocol. The links agree on a version, but the messages above them do not know which: a build may add a kind of question or a table, which
older ones skip, and cannot change an existing message without ending rolling upgrades. No test compares two builds' messages.
