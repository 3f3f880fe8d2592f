/**
 * The record of what clients asked and were told. Start reading at {@link
 * com.tidewell.tideq.harness.history.Event}.
 *
 * <p>A history holds nothing that a client could not see, apart from what the tester knows about
 * its own faults. Times are nanoseconds on one monotonic clock, real or simulated.
 */
package com.tidewell.tideq.harness.history;
