/**
 * A node's threads and sockets: {@code Loop} and {@code Peers} on Netty. Start reading at {@code
 * Mesh}.
 *
 * <p>Links are one-way. Each loop dials the peers that it sends to, and the far side serves that
 * connection on its loop of the same number, which is usually the one that owns the shard.
 */
package com.tidewell.tideq.transport;
