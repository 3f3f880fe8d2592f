/**
 * A node's threads and sockets: {@code Loop} and {@code Peers} on Netty. Start reading at {@code
 * Mesh}.
 *
 * <p>Each loop dials the peers that it sends to. The far side serves that connection on its loop of
 * the same number, which is usually the one that owns the shard, and sends back on it. {@code
 * LanePeers} picks a message's link, and {@code Timetable} when it leaves.
 */
package com.tidewell.tideq.transport;
