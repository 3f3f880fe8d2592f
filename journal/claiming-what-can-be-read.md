# Claiming only what can be read

**Decision.** A receive names its gateway's master keys, and the shard passes over messages under others. The shard authenticates a payload only where its claim could not be taken back. It needs version 9.

## The problem

A shard claimed, and the gateway then decrypted, and handed back what it could not read. Handing back restores the receive count, but [not the receipt that the claim replaced](bugs/failed-receive-voided-a-receipt.md), and [other receives can come first](bugs/unseen-message-dead-lettered.md).
Two attempts to mend the handing back were undone, since each made a refused receipt work again, or hid messages. On three real nodes of format 8, with an old key taken from one, 9 receipts of 9 were void after a `KmsNotFound`.

## Options

| Option | Why, or why not |
|---|---|
| Authenticate every payload at the shard | Simplest, and nothing would be handed back. But the main job would decrypt twice: 2 to 3 µs for each of its messages, by [the cipher's figures](encryption-at-rest.md#the-cipher). And the leader's keys say nothing of the gateway's. |
| Show the bodies to the gateway, and claim in a second call | Exact, but a round trip more, and a reservation that outlives its call. |
| A fingerprint of the gateway's keys | Eight bytes, but during a rotation nodes differ, and then the list is needed after all. |
| **The list of key IDs, and authentication where a claim is final** | About 12 bytes more in a receive, and 4 for each added key. Redeliveries are decrypted twice. |

Only the last was built. Its cost to the main job, a comparison of four bytes a message, was not timed.

A claim is final if it replaces a receipt, or if the message could become a dead letter before the claim is back: with a timeout of 0, or `maxReceiveCount` 1. With a higher count the second claim replaces a receipt, and so is checked.

## What had to be decided

- **How long a message stays out.** The first idea was one timer for all. But a long poll that is older than a rotation names too few keys, and each such poll would have hidden the new message again.
  So a message that the leader can read is free as soon as the receive ends, and the gateway asks again with its new keys. One that the leader cannot read stays out for 5 s, or every poll would fail on it at once.
- **A key that is removed during a poll.** The gateway decrypts with the keys that it named.
- **A leader without the key** cannot tell a sound payload from an altered one. It refuses a final claim, which loses nothing. It then [passes the lead on](bugs/unreadable-message-failed-its-neighbours.md#a-leader-without-the-key).
- **A receive that has moved a dead letter** may not be refused, since it has had an effect. It was first answered as empty, and the simulator failed 1 seed of 150 with `EMPTY_MEANS_EMPTY`. Now its router repeats it, and so knows of the doubt.

## What went

The gateway's loop that handed unreadable messages back and asked again is gone: a node that has met one has its shards authenticate everything for a minute. Provisional claims remain only for version 8.

## Results

With the change, the same 9 receipts of 9 were accepted, and 6 long polls of 6 got a message across a rotation. `UnreadableMessageTest` has the shard's side, and all its cases failed without the check. A tester then [tried altered payloads on real nodes](bugs/unreadable-message-failed-its-neighbours.md).
