/**
 * What the engine keeps and asks to recognise another attempt at a call: {@code LeaseChanges} for
 * changes of visibility, {@code TaskRequests} for the starts of move tasks, and {@code LookUps} for
 * what a part did under a dedup key.
 *
 * <p>{@code gateway.retry} gives the whole picture.
 */
@NullMarked
package com.tidewell.tideq.queue.retry;

import org.jspecify.annotations.NullMarked;
