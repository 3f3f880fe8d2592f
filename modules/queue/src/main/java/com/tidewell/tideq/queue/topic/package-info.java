/**
 * Delivers a topic's messages to their addressees. Start reading at {@code Fanout}.
 *
 * <p>A copy travels as a move does: the same call, the same numbered inbox at its queue, and the
 * same memory. Only the source's side differs, with a {@code Cursor} for each queue in place of a
 * record for each message. It sees the rest of the engine through {@code Topic}.
 */
package com.tidewell.tideq.queue.topic;
