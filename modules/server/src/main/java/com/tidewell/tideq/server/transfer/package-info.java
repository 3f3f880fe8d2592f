/**
 * Moves a backlog between queues and files, for {@code tideq import} and {@code export}. It is a
 * client, and uses only the SQS API. Start reading at {@code Drain}.
 *
 * <p>Invariant: a source gives a message up only once a {@code Target} has stored it. So an
 * interruption can only make a message come again, and it then has the same dedup ID.
 */
package com.tidewell.tideq.server.transfer;
