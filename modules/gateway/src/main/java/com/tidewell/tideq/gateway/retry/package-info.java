/**
 * Retried calls: the whole picture, and the gateway's share. {@code Invocation} reads a call's ID
 * and its attempt's number, {@code Sdk} says what they prove, and {@code DedupKeys} hashes them
 * into the values of {@code api.retry}.
 *
 * <pre>
 * unknown ── an attempt commits ──▶ remembered ── its time is up ──▶ forgotten
 *                                    │      ▲
 *                                    └──────┘ another attempt: answered or refused, with no effect
 * </pre>
 *
 * <p>Invariant: <b>once an attempt at a call with an ID has been answered, no other has an
 * effect</b> while the call is remembered. Only a refused send may be made again. So the memory of
 * a call is replicated by the group that holds its effect. If the gateway kept it, a retry through
 * another node would purge what was sent since the first attempt.
 *
 * <table>
 *   <caption>Who remembers a call</caption>
 *   <tr><th>Call<th>Package<th>Classes
 *   <tr><td>Send<td>{@code stream.retry}<td>{@code DedupTable}, {@code RetriedKeys}
 *   <tr><td>Purge<td>{@code stream.retry}<td>{@code Marks}, {@code MarkRecords}
 *   <tr><td>Change of visibility<td>{@code queue.retry}<td>{@code LeaseChanges}
 *   <tr><td>Start of a move task<td>{@code queue.retry}<td>{@code TaskRequests}
 *   <tr><td>Change of the catalog<td>{@code cluster.retry}<td>{@code RecentCalls}
 *   <tr><td>Receive<td>{@code queue.store}<td>The claim in its {@code MessageRecord}
 * </table>
 *
 * <p>A router repeats calls too, unseen by the client. {@code cluster.routing} turns away attempts
 * that come late or twice, in {@code Deadlines}, {@code Repeats} and {@code RetriedReceives}. See
 * docs/internals/retries.md for the times and bounds.
 */
@NullMarked
package com.tidewell.tideq.gateway.retry;

import org.jspecify.annotations.NullMarked;
