/**
 * Recognises another attempt at a change of the catalog: start reading at {@code ChangeAttempt},
 * then {@code RecentCalls}. {@code FormerQueues} and {@code SendTraces} ask whether a call had
 * reached a queue that has since been deleted.
 *
 * <p>{@code gateway.retry} gives the whole picture.
 */
@NullMarked
package com.tidewell.tideq.cluster.retry;

import org.jspecify.annotations.NullMarked;
