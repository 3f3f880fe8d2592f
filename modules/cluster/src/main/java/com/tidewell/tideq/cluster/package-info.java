/**
 * Assembles a node from the catalog, the routers and the shards that are placed on it. Start
 * reading at {@code Node}. The same code runs on Netty and under the simulator.
 *
 * <p>Each package here uses only those before it: {@code rpc}, {@code placement}, {@code catalog},
 * {@code routing}, {@code retry}, {@code directory}, {@code recovery}, {@code hosting}, {@code
 * control}. The exception is that {@code recovery} gives its orders to other nodes through {@code
 * control}. Whatever a node has only one of lives on its first loop, the home loop.
 */
package com.tidewell.tideq.cluster;
