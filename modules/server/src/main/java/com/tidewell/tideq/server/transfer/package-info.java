/**
 * Moves a backlog between queues and files, for {@code tideq import} and {@code export}. It is a
 * client, and needs only the SQS API of another service. Start reading at {@code Drain}.
 *
 * <p>Invariant: a source gives a message up only once a {@code Target} has stored it. So an
 * interruption can only make a message come again, and its {@code Note} then says whether it is
 * stored, unsent or in doubt.
 */
package com.tidewell.tideq.server.transfer;
