/**
 * Recovery from lost data: the whole picture, and the cluster's share.
 *
 * <ul>
 *   <li><b>A body is damaged.</b> {@code stream.BodyRepair} fetches it from another replica.
 *   <li><b>A minority has lost data.</b> {@code raft.recovery} finds that out, and limits those
 *       replicas' say until they have been filled again. Nothing is lost, and nobody need act.
 *   <li><b>A shard's majority has.</b> It stays closed until an operator accepts the loss. {@code
 *       UnsafeRecovery} then makes the best replica lead, and {@code Eras} shuts out those that
 *       were given up. {@code ShardRecovery} has {@code queue.recovery} mend the queues.
 *   <li><b>The catalog's majority has.</b> After the same acceptance, {@code Donors} finds the best
 *       copy on any node, and {@code catalog.Restoration} writes it back. {@code OrphanSearch}
 *       finds the queues that shards hold and that copy lacks.
 * </ul>
 *
 * <p>Invariant: a queue keeps its subjects for life, and no number is given out twice. Whatever the
 * kept replicas hold is kept, and whatever either store knows to be gone stays gone.
 *
 * <table>
 *   <caption>A shard's states</caption>
 *   <tr><th>State<th>Holds while<th>Ends when
 *   <tr><td>Lost<td>A group has no sound majority.<td>{@code UnsafeRecovery} makes one replica lead. The
 *       first entry of its era makes that store's numbers leap.
 *   <tr><td>Reconciling<td>A store has counted a loss that the shard's {@code Recovered} record does
 *       not name. No replica has views.<td>The leader's {@code Reconciler} has visited every
 *       subject, and writes that record.
 *   <tr><td>Serving<td>The record names both stores' counts.<td>Another loss.
 * </table>
 *
 * <p>Without the leap, a stream that ends at message 7 would number the next send 8, which the
 * state store may have as deleted. Nothing else is remembered of a loss, so a second one, at any
 * moment, only repeats the steps.
 */
package com.tidewell.tideq.cluster.recovery;
