# The last independent check

Tideq's own checker was written beside the product, and may share its blind spots. So a model that had written none of it listed what the requirements and the manual promise,
recorded clients' calls while real nodes failed, and judged that record alone. Its scripts share only `shim.c` with the harness, and are not in this repository.

**In 1.07 million attempts there was no loss, no duplicate of a send with an ID, no job with two workers, and no return after a delete.** It found three smaller faults.

## What it found

| Fault | Evidence | Cause |
|---|---|---|
| A tenant's metrics count a long-delayed message twice in one queue, while it is redriven by its ID. | 1 in flight and 39 delayed, where 39 were held. With no faults, 6 scrapes during 100 redrives showed it. `GetQueueAttributes` never did. | Counts wait until the stream has ended a taken sleeper's sleep. `CensusTaker` does not, and so counts both the sleeper and its record. |
| Sends that began just after `encryption use` had returned were encrypted under the old key. | Five messages, all through a node whose cut had ended a second before | The call is answered at the catalog's commit, and each node encrypts by its own copy, as with a revocation. |
| A retried receive with a timeout of 0 does not get its lost attempt's messages, once a master key has been added. | 18 messages. They stayed visible. | Such a receive claims for 5 s, and [releases what it can read](encryption-at-rest.md). A replay leaves out what has changed. |

The first is fixed: a taken sleeper no longer counts as delayed. The second is a limit, since a node that is cut off cannot know of a rotation, and the check now allows it for 2 s.
The third is open. The manual states both of those, so it promises less there than it did.

It also compared the rewritten manual with that of `5217e075`. None of the 21 named promises was dropped or weakened, and `CHANGES_HOLD` lost an exception whose bug was fixed.
But shortening had made four limits into promises that the product does not keep, such as that every promise survives the restore of a cold copy, and had dropped three caveats. Those were put right.

## A run

A cluster with six shards starts on 0.2.0 under load. Its nodes are upgraded one by one, and one goes back once. While the releases are mixed, nodes are killed, paused, slowed, cut off and wiped.
After `upgrade finalize` the new features join the load, and the same faults come again. So do kills of two nodes and of all, one-way and flapping cuts, stalled disks, throttling, and two faults at once.

Clients speak both protocols, with unique, doubtful and absent invocation IDs; topics and policies go through boto3. Each attempt goes to a random node, and some answers are recorded and then treated as lost.
A rule reports only what no order of overlapping calls explains.

| Run | Build | Nodes | Seconds | Faults and upgrade steps | Attempts | Found |
|---|---|--:|--:|--:|--:|---|
| A trial, with no faults during the upgrade | `5217e075` | 3 | 202 | 12 | 61,051 | The timeout of 0 |
| 1 | `5217e075` | 3 | 534 | 31 | 182,533 | |
| 2 | `5217e075` | 5 | 1,317 | 61 | 431,613 | The timeout of 0 |
| 3 | `badabc66` | 3 | 517 | 36 | 192,545 | All three |
| 4 | `831b1725` | 3 | 521 | 35 | 201,787 | The timeout of 0 |

The cores were shared and overloaded, and the data lay in memory. So the runs say nothing of speed.

## The promises

The five required promises are `NOTHING_LOST` with `ONE_ID_PER_SEND`, `ONE_RECEIPT` with `STALE_RECEIPT_REFUSED`, `GONE_STAYS_GONE`, exact counts and listings, and `NO_ANSWER_WITHOUT_MAJORITY` with `KEEPS_SERVING`.
A case is one use of one rule, and a message meets several. The numbers are those of run 2.

| Promise | How it was checked | Cases |
|---|---|--:|
| `NOTHING_LOST` | Each acknowledged message is deleted, purged, expired or listed at the end. | 135,860 |
| `ONE_ID_PER_SEND` | Resends for up to 298 s, also across widenings | 259,807 |
| `BODY_UNCHANGED`, `NOTHING_INVENTED` | The client's own digests, and a token in each body | 804,867 |
| `ONE_RECEIPT` | Each delivery has a new receipt and a higher count. | 200,846 |
| `STALE_RECEIPT_REFUSED`, `VALID_RECEIPT_ACCEPTED` | Receipts are used again, for up to 400 s. | 224,599 |
| `REFUSAL_DID_NOTHING` | No refused send appears, and no retry of a success is refused. | 23,504 |
| `NO_EARLY_REDELIVERY`, `DELAY_HONOURED` | By the client's clock, with 10 ms of slack | 76,180 |
| `GONE_STAYS_GONE` | Each sighting against the deletes, purges and removals before it | 793,177 |
| `EXACT_COUNTS`, `EXACT_LISTINGS` | Between what was surely there and what may have been | 895,287 |
| `FIFO_ORDER` | In queues, and through FIFO topics | 219,280 |
| `DEAD_LETTERED_ONCE`, `REDRIVEN_ONCE` | A token is followed through its queues and IDs. | 63,880 |
| `CHANGES_HOLD` | Queues, settings, tags, grants and keys change all the time. | 612,045 |
| `NO_ANSWER_WITHOUT_MAJORITY` | Calls to a cut-off node, and to a shard with two dead replicas | 3,100 |
| `KEEPS_SERVING` | No 503 from 5 s into a minority's fault. 286 calls went to sound shards while two of five nodes were dead. | 443,999 |
| `NOT_FROM_UNDER_A_WORKER`, and removal by ID | An operator races workers for the head of the queue. One wins, and a redrive arrives once. | 13,838 |
| Search | Every live match, no other message, and none twice | 73,561 |
| `EACH_SUBSCRIBER_GETS_IT`, and filters | Subscriptions and filters change, topics and queues are deleted, and one subscriber is full. | 333,813 |
| Policies | A `Deny` comes and goes, for the owner, a partner and a topic. | 13,870 |
| Encryption | `data/` is searched each minute for marks in bodies, attributes, groups and dedup IDs; those of a plain queue are all found. After two rotations the middle key is taken away, and just its messages must fail. | 85,008 |
| Fair queues | A quiet message behind 800 others. At most 6 went first. | 293 |
| Long delays | In run 2, 91 delays of over 15 minutes ran out in real time: none early, and 25 to 36 s late after three kills of all nodes. The other runs pause all nodes and put their clocks forward. | 7,965 |
| Tenants' metrics | The bounds of a count, and only the key's own queues | 17,344 |
| Import and export | Queue to file to queue to queue, with commands killed and interrupted. Each message arrives once, in its group's order. | 11,679 |
| Tenants' isolation | Two share a queue's name and dedup IDs. One purges, and tries the other's URL, receipts and IDs. | 4,950 |

Stated limits are counted apart, and only where the record shows their case. The commonest is a send with no ID at all that is stored again by its retry: 647 in all runs.

**Not checked:** power cuts, damaged or full disks, rollbacks, restores, accepted losses, suspended machines, jumps of one clock, TLS, proxies, changes of membership, queues' own key aliases, and most kinds of filter.
The first would need a real disk, and the others did not fit the time. Nor was the intended scale: these clients made some 400 calls a second.

## Can the rules fail?

Records were doctored in 123 ways, at least one for each promise: a delivery dropped or doubled, a count off by one, a delay 50 ms short, a refusal made a success. The rule that was aimed at reported each.
One stayed silent at first, because the doctoring had left the error's text in place.

## Where the check itself was wrong

Each of these first showed as a broken promise. The rule was changed after the record had been read.

| Alarm | Why it was false | Change |
|---|---|---|
| A message was read just after its redrive by ID. | That answer says only that the move has begun. | No receive may get it after the answer, and no read after its copy's delete. |
| A count had too few in flight. | Four leases were released and extended again within the call. The rule looked only at the call's two ends. | It looks at every change in between. |
| Receives failed, or came back empty. | The check had taken a master key away while other loads still ran. | It waits for them, and allows that error while the key is away. |
| 503s that the manual states | One had new words. The others were calls on a node that had just started or stalled, and two attempts at one receive that crossed. | They are counted as limits. |
| A wide queue's retried receive got other messages, and a re-creation got its 503 after 12.5 s. | The manual states the first, and the second waits 3 s before its 10. | The same. |

## A second reading of those changes

Another model, which wrote neither Tideq nor the check, read the rules and the lists of violations. It compared the core rules with their earlier form; those for the new features had none to compare. It ran nothing.
No change excuses a loss, a duplicate or a second worker. Three are wider than their cases needed, and one excuses an open fault.

| Change | Verdict |
|---|---|
| A read after a redrive by ID | As strict as the promise. Receives are held to the answer's time, and the copy must still arrive once. |
| Leases in flight | As strict. Only a change that was answered during the count takes a lease out of its lower bound. |
| Errors while a key is away | As strict: only an error that names a master key, and only in that window. The rule for empty receives is unchanged. Its six alarms came 1 to 4 s after such an error, and in no later run. |
| New words for a move task's 503, and receives that crossed | As strict. Each needs an earlier attempt at the same call. |
| 503s on a node that had just started or stalled | **Wider than needed.** The product's rule is a hold-up of 3 s, and the check takes any call of over 0.5 s for one. The first three full runs excused 36 so. |
| A wide queue's retried receive | **Wider than needed,** though no wider than the manual. Any other message in the reply excuses it, even one from the same part. Six were excused. |
| A re-creation's 503 | As strict: 3 s more, for that call alone. |
| A timeout of 0 | **It excuses an open fault,** and does so from the first rotation on. The fault was missing from the known issues, and is now there. |
| 2 s after a rotation | **Wider than needed.** The five sends began within 5 ms of the answer, on a node that was catching up. The excuse needs no fault, so a product whose healthy nodes all took a second would pass. Run 4 did not use it. Also, only a node that is cut off makes this a limit: `use` could wait for those that it can reach. |

Two changes were missing from the table above:

- A 503 for a change with no ID is now also excused if it returns to the timeout of the receive itself. That fits [the stated rule](../docs/internals/retries.md#receives-and-changes-of-visibility).
- The rule that SIGTERM gives exit status 143 no longer covers an upgrade's stops, which are now of one node at a time. It guards no promise about messages.

So the script's last line, "Every promise held", means: but for the excused cases that it counts beside each promise.
