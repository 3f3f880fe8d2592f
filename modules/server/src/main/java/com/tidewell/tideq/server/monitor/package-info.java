/**
 * What a node shows of itself: metrics, log lines and the console's files. Start reading at {@code
 * Monitor}.
 *
 * <p>The data path only adds to counters of its own loop. All else is worked out when it is asked
 * for, on one thread. Without the metrics token, no answer names a tenant or a queue.
 */
package com.tidewell.tideq.server.monitor;
