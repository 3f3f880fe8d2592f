/**
 * Carries calls from any loop of any node to the engine that leads their shard, through failovers.
 * Start reading at {@code Router}. This is the data path: a call sets no timer, and is not encoded
 * unless it leaves the node.
 */
package com.tidewell.tideq.cluster.routing;
