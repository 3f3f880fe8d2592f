# With one part's shard down, three SDKs received nothing from a wide queue

**Fixed.**

**Found by** an independent tester of the clients, with the headers of the SDKs for .NET, Ruby and PHP. One of two parts was down, and the other held 100 messages. All 12 first attempts got 503 after 10 s. With boto3's headers all got a message.

**Cause.** These SDKs may repeat a request without raising its attempt number, so each of their receives first asks every part for an earlier claim. [The fix that asks silent parts last](widened-queue-needs-all-shards.md) had left that look-up out.

**Fix.** Unless a receive is marked as a retry or has a `ReceiveRequestAttemptId`, the look-up leaves out parts whose shard has been stalled for 3 s. A part that has merely never been asked is not left out, since a repeat often comes through another node.

**Elsewhere.** Counts, purges and changes need every part by their nature.

**Test.** `aStalledPartHoldsUpNoFirstAttemptOfAnSdkThatMayRepeatIt` in the gateway's `WideQueueTest` failed before.

**What that fix broke.** At first any stall counted, so an ordinary failover did. An independent tester paused one of three nodes, and 4 to 6 of 192 repeats got other messages than their first attempts.
`SlowShardTest.aShardIsDownOnlyOnceAFailoverWouldBeOver` fails without the 3 s.

**Cost.** If an unmarked repeat's first attempt claimed on the part that then stalled, those messages stay hidden for one timeout. Receives that come in the first 3.5 s of an outage still wait for it.
