/**
 * The actions on topics and subscriptions, which {@code TopicOperations} lists. A topic is kept as
 * a queue is, so they build on those of queues.
 */
package com.tidewell.tideq.gateway.actions.topic;
