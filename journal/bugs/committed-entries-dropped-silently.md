# A replica silently gave up committed entries that its leader lacked

**Fixed, but for the cases under "What is left".** The loss itself [is now prevented](../proving-a-disk-current.md), but for a few cases that no node can tell from a crash.

**Found by** reading, and one form by this fix's own test. It needs a majority that has forgotten: a disk put back while its witness is down, or two nodes that serve after they were named as gone.

| When the holder returned | It | Now |
|---|---|---|
| The leader's log reached back to the fork | Stopped its whole node at every start | Diverges, and the node serves on |
| The leader offered a snapshot | Installed it unchecked | Compares `Lineage`s first |
| Its last entries were committed, but no later entry said so | Replaced them as uncommitted | Has written a `CommitMark` |
| Both sides had elected a leader in the same term | Took the other's entries as its own `Tail`, and held 1 to 20 and then 121 to 150 | Tells the two by their first entries |
| It had been named as gone, and had served since | Was overwritten | Diverges if the survivor lacked one of its commands |

**Fix.** A replica that has diverged stays as it is, with its shard's other replica on that node, wherever the shard moves. The log, `status`, a metric and an alert say so. `accept-loss` on an isolated copy, `export` and `import` bring the messages back. On three real processes that recovered all five lost sends, after a rollback and after `--gone`.

| Not taken | Why |
|---|---|
| Stopping the node | It takes sound shards' replicas along, and a stopped node reports nothing. |
| Moving the data to `damaged/` | That holds whole directories, and is deleted when room is short. |
| Writing the lacking messages to a file, and rejoining | The fork may lie before every kept entry, so all bodies would be copied. It needs a new reader that decrypts. |
| Keeping every replaced tail | Each ordinary failover has one. |

**A wrong guess.** We took an index and a term to name one entry across a fork. A rolled-back voter votes again in a term that it has forgotten, and four of ten seeds mixed the two logs. We also took the roll call to be long enough for a shard's two replicas to learn of it together. After an accepted loss the state store could rejoin first, lose its old state, and then close its group by diverging as a voter. And on real processes the witness's greeting deposed the stream's rolled-back leader, the state store caught up meanwhile, and the kept messages then counted as deleted. Each now waits for its twin.

**What is left.** These stay silent on the holder. A rolled-back node still logs that a peer has seen more on its disk.

- Every lacking entry was committed in about the last 0.3 s before the holder died. [No node can tell that](../marking-every-commit.md#the-two-histories) from an ordinary power cut, unless each write pays for it. `witnessKeepsAnEntryThatWasCommittedAsItDied` is expected to fail.
- A leader that was restored with its memory [does not notice in time](../witnesses-only-refute.md#what-remains).

A holder that needed a snapshot was silent only in format 7, which no node writes any more. [A state store that went on without its stream](state-went-on-without-its-twin.md) is fixed.

**Cost.** A peer message and a field of `Tail`, from version 8. A record, and an end of the replica's page, that earlier releases skip. While a member lags, one more small write when a group falls idle. Two stores for each applied command, and a comparison for each entry received. A shard may stay closed until the operator acts, as it did when the node stopped.

**Tests.** `DivergenceTest` and `DivergedShardTest`. `ScriptedPeersTest.replicaWhoseAppliedEntriesTheOthersForgotStopsAndAgreesToNothing` demanded the node's stop, and now demands that the replica keeps its values and acknowledges nothing.

**Gone nodes that never stopped.** An independent test accepted a loss on a node that was only cut off. The other two acknowledged five sends 20 s later, and dropped them without a word when the cut healed.
The first fix kept only commands that were later than the acceptance, by the time of day. But a log has a time of day only from its first epoch on, and a pause makes it lag.

The rule now reads no clock: a replica of an earlier era diverges if it has a command that the survivor lacked. We had turned that down because such nodes would never rejoin. But the survivor has the best log of all that answered, so only a node that was named as gone can have more, and the manual has always forbidden starting that with its data.
It costs such a node a wipe, also where it holds only what the operator had chosen to lose. `SuspicionTest` demanded that it be overwritten, and now demands that it diverges, and rejoins once wiped.

Reading found more silent ways, of which the first two have tests:

| The holder | Now |
|---|---|
| Had died as it acknowledged, so its last commands looked uncommitted | They count, unless the survivor had a later term, whose leader would have had them. |
| Returned after its shard had moved away, and dropped its replicas unasked. So did a rollback's witness. | It first asks the shard's hosts for their leader's lineage. |
| Had the commands from a snapshot or an earlier release's page | Every entry of those counts as a command. |
| Pulled a snapshot before the survivor had committed its era's first entry | It waits for that. |

**The remedy missed sends.** That test also followed the manual after a rollback to a stopped node's snapshot. The witness won some elections, so the *others* diverged there, and copying only what diverged missed 40 and 120 of 156 sends.
They were all in the witness's copy. The manual now copies every node of those groups and exports every queue; nobody has followed that version yet.
