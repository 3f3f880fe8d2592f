/**
 * What the engine keeps in a shard's two stores, and in which form. Start reading at {@code
 * Stores}. The stream has a message's {@code Envelope} and {@code Tag}. The state store has its
 * {@code MessageRecord}, and each queue's {@code Profile}.
 */
@NullMarked
package com.tidewell.tideq.queue.store;

import org.jspecify.annotations.NullMarked;
