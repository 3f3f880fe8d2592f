/**
 * What the gateway, the catalog and the shards agree on about topics. Start reading at {@code
 * Topics}. A topic is a queue that nobody receives from, and each of its messages is a {@code
 * Publication}, which names the queues that get a copy.
 */
package com.tidewell.tideq.api.topic;
