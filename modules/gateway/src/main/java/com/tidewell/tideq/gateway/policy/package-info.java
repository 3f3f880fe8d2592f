/**
 * Reads and evaluates access policies in IAM's language. Start at {@code AccessPolicy}.
 *
 * <p>A policy is either enforced whole or refused. This package knows nothing of queues or HTTP.
 */
@NullMarked
package com.tidewell.tideq.gateway.policy;

import org.jspecify.annotations.NullMarked;
