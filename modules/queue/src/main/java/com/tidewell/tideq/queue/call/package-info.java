/**
 * What every call goes through between its arrival and its one reply: start reading at {@code
 * Operation}. It sees its shard only as a {@code ShardCore}. {@code Send} is here too.
 */
@NullMarked
package com.tidewell.tideq.queue.call;

import org.jspecify.annotations.NullMarked;
