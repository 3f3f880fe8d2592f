# Memory for answers

**Today.** A call that fetches messages carries an *allowance*. A shard that has more claims nothing and answers with the size. The gateway then reserves that much
from a budget shared by tenant, and asks again. Up to 64 KB needs no reservation, so the main job makes no second call.

## The problem

An answer was charged only once it had been built and its socket had refused it, and then to the budget for requests, which all tenants share. The shard's limit counted
stored bytes of receives alone. But 1 MiB of quotes is stored in 4 KB and written as 2 MiB of JSON, and `GetMessage` and listings were not counted at all.

One tenant asks one node of three for ten 1 MiB messages on each connection, while a neighbour sends and receives. Two loops a node, on a shared host, one run each:

| Node, and clients | 0.1.0 | Now |
|---|---|---|
| 256 MB, 24 that read | 141 MB resident, then 357. Half of the neighbour's calls fail. | 142, then 150. None fails. |
| 1,024 MB, 400 that read | The node exits. | 798, then 852. 357 are served, 43 get 503, and none of the neighbour's calls fails. |
| 4,096 MB, 300 that never read | The node exits. | 2,340, then 2,430. None of the neighbour's 676 calls fails. |

With 9,000 `GetMessage` calls for 1 MB across a failover on two cores, 495 are now served and 8,505 get 503. All nodes live.

The simulator could not find this. It ends below the gateway, its bodies are small, and it measures no memory. The harness's clients all read their answers, of a few KB.

## Options

Only the last was built. The others fell to arithmetic.

| Option | Verdict |
|---|---|
| Reserve the worst case before every receive | 30 MB for JSON and 60 for XML: eight long polls would fill a default node's 256 MB. |
| Reserve a usual size | 20,000 standing polls at 15 KB are 300 MB, spent on polls that get nothing. |
| Charge on arrival, and drop what does not fit | The messages are claimed by then. Each drop hides them and counts toward dead-lettering. |
| Keep the stored form, and write as the socket drains | Removes the expansion, but not 4 MB of incompressible bodies for each connection. Both writers would have to be able to pause. |
| The shard asks the gateway for room in mid-call | No second call, but two new messages that can be lost, and claims that wait on another node. |
| **An allowance, and a second call if it is too small** | The shard keeps almost no state, and each call is an ordinary one that the router may repeat. |

## What it took

- **The shard reads one number from the payload**, the body's expanded length. The tag has no free bits, and stored messages would lack them. LZ4's worst ratio, 255, would count every 4 KB as 1 MiB.
- **A short reply is the last resort.** Giving only what fits in 64 KB would be legal in SQS, but programs that got ten messages would get one. Only the third call, or one with the largest reservation, takes fewer.
  On a 256 MB node that is one message of 1 MiB a reply.
- **Picked messages stay reserved for 20 ms** for a long poll that has gone for room. Otherwise one large message would send every poll of its queue to its gateway and back.
- **A poll never waits with its room.** If the message has gone, it gives the room back and waits on with the small allowance.
- **Three eighths of the budget are for tenants that hold nothing.** I first applied `FairShare` to all of it. A test on 16 MB then had a neighbour wait: 78% for one tenant leaves too little for one whole answer.
- **Long polls are shared by tenant in the budget for requests too**, since waiting for room was a new way to fill it.
- **On the shard, large replies have their own budget**, held to the end of the turn, and are refused while the link back is congested. A link drops what passes 24 MB, and a receive has claimed its messages by then.

## Cost

A small receive gains two atomic additions, one stage of a future and a look at each payload's head. A large one gains a call that writes nothing, or two.
`tideq bench` with 300 messages of 200 KB a second had no failed attempt and no empty receive. The main job at 2,000 a second took 1,807 µs of CPU a message
against 1,769 for 0.1.0, with the same median latency. That is one run each on a shared host, and includes every other change since.

## What is not exact

Small answers are promised, not reserved: 64 KB each until the promises add up to the budget, and 8 KB after that. A socket normally takes one at once. A tenant whose sockets have left an eighth
of the budget for such answers unread gets no more promises. If polls that it had already open then overflow its share, those connections are closed, and their messages stay hidden for one timeout.
The same happens to any client that does not read for 30 s.

Not counted: the kernel's socket buffers, and one message's copies on each loop while it is being written. A link's own limit is a constant, though the large answers in it are reserved at their gateway.
