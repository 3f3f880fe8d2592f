/**
 * Frees what finished and expired messages leave behind. Start reading at {@code Sweeper}. {@code
 * Retention} expires messages, {@code Releases} gives up their bodies, and {@code Retirement}
 * removes their records.
 */
@NullMarked
package com.tidewell.tideq.queue.cleanup;

import org.jspecify.annotations.NullMarked;
