# Frames for calls and replies

**Decision.** A call has one wire form: a fixed head, and then fields that only the gateway and the engine understand.
Sends, receives, deletes and visibility changes are written and read in place by [frame classes](../docs/internals/record-formats.md#calls).
The `Call` and `Reply` records remain for rare calls, tests and the simulator, and are encoded through those same classes.

## The problem

A call was built as records by the gateway, encoded by the router, decoded by the shard's host, turned into the stream's records
and encoded again for the log. The router needed the records only for five facts: kind, count, wait, replay and allowance.

## The options

| Option | Why, or why not |
|---|---|
| Mutable records, pooled | Still one decode and one encode at each hop, and a list of objects for a batch. Not built. |
| A generated codec, such as SBE or FlatBuffers | The stream logs a sent message as it arrives, so its layout is the stream's. Four calls did not seem to warrant a generator. Not built. |
| Frames beside the old codec | Two layouts to keep equal, and the simulator would test the one that production does not use. |
| **Frames, with the records on top** | One layout. Every record that a test or the simulator sends passes through the writers and readers of the data path. |

## Details that had a choice

- **The head is the same 14 bytes for every kind**, and 22 for a receive. A delete wastes 8 of them. In return the router
  has one reader with no case for any other kind, and a repeat patches two fixed places.
- **Counts and payload lengths are 4 bytes, not varints.** The gateway knows neither when it starts to write: entries of a batch can fail,
  and a body is compressed straight into the call. A varint would have needed a second copy, or a shift of the payload.
- **The gateway computes the stream's tag and checksum.** So the engine passes the bytes on untouched, and the checksum covers
  the payload from the node that made it. The hash of a FIFO group is as it was, since stored tags must keep matching new ones.
  `Call.Outgoing` therefore holds a tag and no longer a group.
- **The engine still walks a send's messages once.** It must know whether any has a delay. A flag in the head would have said so,
  but the walk also refuses a cut call or a tag with the bits of a moved message before anything is proposed.

## What it costs those who keep the records

Records over borrowed bytes copy each payload when decoded, and grow a buffer when encoded. While the router and the gateway both
still used them, the package allocated 15,000 bytes a message over three nodes, against 700 before, and 6,000 once the router had moved.
So a common call must not be left on the records: they are slower than they were.
