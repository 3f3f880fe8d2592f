# Changing many queues of a large topic ran nodes out of memory

**Fixed.**

**Found by** an independent test of limits. 300 connections changed the delays of a topic's queues, and two of three nodes with default settings died. The topic's entry had 13 MB.

**Cause.** Each change mended the topic itself. Only its first write took a turn. Every waiting call then encoded the whole entry to settle it, and was charged only for its own small request.

**Fix.** `TopicMender` does it once for the whole node, in rounds that mend all links at once. Waiting calls hold no copy. The index also judges one link for a queue's change, where it had rebuilt the whole topic.

**Cost.** A change can wait for a round that began before it.

**Test.** `TopicLinkTest.changesOfManyQueuesShareTheWritesOfTheirTopic`.
