/**
 * Brings a shard back into service after an operator has accepted the loss of its majority. Start
 * reading at {@code ShardRecovery}.
 *
 * <p>Invariant: a queue keeps its subjects for life, and no number is given out twice. Whatever the
 * kept replicas hold is kept, and whatever either store knows to be gone stays gone.
 *
 * <table>
 *   <caption>A shard's states</caption>
 *   <tr><th>State<th>Holds while<th>Ends when
 *   <tr><td>Lost<td>A group has no sound majority.<td>{@code LastResort} makes one replica lead. The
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
