/** Feeds a queue to an HTTP handler, as AWS feeds one to Lambda. Start at {@code Worker}. */
package com.tidewell.tideq.server.forward;
