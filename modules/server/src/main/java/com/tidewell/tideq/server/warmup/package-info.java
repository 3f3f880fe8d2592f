/**
 * Has the JVM compile a node's code before clients and leads come to it. Start reading at {@code
 * WarmUp}.
 *
 * <p>The calls go to a scratch cluster in the same process, which shares no state with the node.
 * Its secret, directories, threads and loopback ports are its own.
 */
package com.tidewell.tideq.server.warmup;
