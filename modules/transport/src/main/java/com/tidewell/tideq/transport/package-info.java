/**
 * A node's threads and sockets: {@code Loop} and {@code Peers} on Netty.
 *
 * <p>{@code LoopGroup} runs the loops on as few threads as the load needs, and {@code LoopThread}
 * takes the turns. {@code Mesh} holds the links, which belong to threads and not to loops. {@code
 * Peer} picks a message's link, {@code Outbox} collects a turn's output, and {@code Linger} decides
 * when that leaves.
 */
package com.tidewell.tideq.transport;
