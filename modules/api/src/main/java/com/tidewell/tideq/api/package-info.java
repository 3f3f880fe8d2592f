/**
 * What the gateway and the cluster say to each other. Start reading at {@code Call} and {@code
 * Reply}, which reach a shard through {@code Queues}. {@code Backend} bundles that with the
 * catalog's {@code Directory}, {@code Tenants} and {@code Admin}.
 *
 * <p>Nothing here knows HTTP, Raft or a disk. The records cross peer links and are stored in the
 * catalog, so their encodings are part of both formats.
 */
package com.tidewell.tideq.api;
