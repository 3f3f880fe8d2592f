/**
 * What SNS means by a topic and a subscription, and how both are kept in a topic's entry. Start
 * reading at {@code Audience}, which decides who gets a message. Nothing here calls the cluster.
 */
package com.tidewell.tideq.gateway.topic;
