# An unreadable message failed receives that had others to show

**Fixed,** before any release. Both faults came with [claiming only what can be read](../claiming-what-can-be-read.md). Nothing was lost.

**Found by** a tester (a model), on three real nodes. To alter a payload unnoticed, it stopped the nodes and XORed CRC-32C's polynomial into the ciphertext on every replica, which no checksum sees.
Receipts, receive counts, dead letters, FIFO order and a timeout of 0 all held.

| How it showed | Cause | Fix |
|---|---|---|
| Wide queues had one altered message and one sound one. 6 receives of 18 got `KmsInvalidState`. | One part's refusal ended the receive. The loop that had gone from the gateway was also what asked the other parts. | It asks each part once, and fails only if none has a message. |
| A leader lacked a key, and a queue had a lapsed message and a new one under it. A node with the key got `KmsNotFound`, and then an empty answer. | One redelivery made every claim of its reply final, so the new message was set aside too. | Each claim is judged alone. In a FIFO queue they still go together, since the gateway hands back all behind an unreadable one. |

**Tests.** `WideQueueTest.anUnreadablePartFailsNoReceiveUntilTheOthersAreEmpty` and `UnreadableMessageTest.aRedeliveryThatItCannotMakeHoldsBackNoFirstDeliveryBesideIt`. Both failed before.

## The first receive to meet one

It failed if the altered message was all that it had claimed. We had thought that only decrypting every message twice would avoid that. But the gateway can open a reply's first message before it begins its answer, and keep it open for the writing.
If it can show none, it hands them back, and asks each part once more, now with authentication. `EncryptedQueueTest.theFirstReceiveToMeetOneGetsTheSoundMessageBehindIt` failed before. A receive that took several calls decrypts its first message twice.

## A leader without the key

It cannot tell a sound payload from an altered one, so it made no claim that could not be taken back. Receives got `KmsNotFound`, and then nothing for 5 s, also on nodes that had the key.

| Option | Verdict |
|---|---|
| Claim on the gateway's word | An altered payload would void a receipt, or become a dead letter, again. |
| The gateway sends the key, or vouches for the payload in a second call | Master keys on the links, or a new exchange for an operator's slip |
| A node that lacks a key in use gives up all its leads | It misses old keys, which the catalog does not list. Two such nodes would leave every lead to the third. |
| **A replica that withholds a message from a gateway with its key declines that shard's lead** | Chosen. Only shards with such messages move. |

For the first 2 s the receive is repeated, so its client sees only a wait. The replica declines for 5 minutes, and then simply tries again.
If none of the three has the key, each leads for a moment, and the last stays and says `KmsNotFound`. That is the manual's answer for a missing key.

`KeylessLeaderTest` has these stories, of which three failed before. It replaces the known bug's test, whose shard had no replica with the key.
