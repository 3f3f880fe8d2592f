/**
 * The replicated stream. Start reading at {@code ReplicatedStream}, then {@code StreamMachine}.
 *
 * <p>Replicated state ({@code MessageIndex}, {@code DedupTable}) says which messages exist, and
 * depends on the applied entries alone. Node-local state ({@code BodyStore}, {@code Manifest}) says
 * where this node keeps their bodies. Evacuation, repair, pruning and the scrub change only the
 * latter, so they need no consensus.
 *
 * <p>The group's loop is the only caller; there are no locks. This package knows nothing of queues.
 */
package com.tidewell.tideq.stream;
