/**
 * Each replica's index of which messages are visible, delayed or in flight. Start reading at {@code
 * QueueView}. {@code Views} keeps it in step with what the stores commit. It lies in memory alone,
 * and {@code ViewLoader} can build it again at any time.
 */
@NullMarked
package com.tidewell.tideq.queue.view;

import org.jspecify.annotations.NullMarked;
