# A purge took a message whose redrive had been acknowledged

**Fixed.**

**Found by** an independent test of full disks, on real processes.

**How it showed.** Junk had filled the disks. The one good message was redriven by its ID, and its source was then purged. Both calls succeeded, and the message was in neither queue. A target whose shard is down does the same.

**Cause.** A redrive by ID is answered once its move has begun, after at most 200 ms. A purge gave up every move whose target had failed a call, whatever had begun it.

| Option | Verdict |
|---|---|
| Answer the redrive only once it has arrived | On full disks it could never succeed before the purge, and its retry could not be told what a purge had made of it. Not built. |
| Have the purge wait for it | The room that it waits for is the purge's to make. Not built. |
| **Let the move go on, and the purge pass it by** | Chosen. The message left its source when the redrive was acknowledged. |

**Cost.** Such a message can appear in its target long after the purge, and keeps its room in the source until then. If that target is deleted first, it goes too.

**Test.** `RemovalTest.anAcknowledgedRedriveOutlastsAPurgeOfItsSource` failed before, with a full target and with a silent one.
