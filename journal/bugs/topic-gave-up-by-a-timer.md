# A topic gave up a lost message after a minute, with no operator's word

**Fixed.**

**Found by** a tester (a model), as one half of [a loss beside unopenable files](unopenable-files-counted-as-lost.md).

**Cause.** `Stretch` passed over a body that had counted as lost for 60 s, so that later publishes would flow. But even a proven loss can end: a missing file is put back, or a replaced node returns. A queue's message waits for that. No page said that a topic did not.

**Fix.** The timer is gone. A topic stops at the message, as a FIFO group does, until the body returns or `tideq shard delete-lost` deletes it. That command needed no change.

`MessagesWaiting` counted only messages whose addressees had been read, so a topic that was stopped after a restart would have shown none. It now adds those behind the unreadable one, up to 16,384. `salvage` goes by that number too.

**Left as it is.** `FormerCopy` has the only other such timer. It finishes work that an operator's `accept-loss` began before version 7, and now also acts only on a proven loss.

**Test.** `LostPublishTest`, which failed without the fix.

**Cost.** One lost body holds up a topic's later messages until the operator acts, and they can expire meanwhile. By reading, after `accept-loss` it also keeps sends from the FIFO queues that it may owe copies. `status` and `TideqBodiesAreLost` report the loss.
