/**
 * CloudWatch's actions that read the metrics of {@code AWS/SQS}, from the queues' histories. Start
 * reading at {@code MetricOperations}.
 *
 * <p>A request names a queue only by its name, which is looked up in the caller's own account.
 */
@NullMarked
package com.tidewell.tideq.gateway.actions.metrics;

import org.jspecify.annotations.NullMarked;
