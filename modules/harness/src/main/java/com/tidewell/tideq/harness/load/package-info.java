/**
 * Clients that record all that they ask and are told. Start reading at {@link
 * com.tidewell.tideq.harness.load.Recording}.
 *
 * <p>Every call on a test queue goes through {@link
 * com.tidewell.tideq.harness.load.RecordedClient}, because one unrecorded call would look like a
 * violation. Calls block, and run on virtual threads.
 */
package com.tidewell.tideq.harness.load;
