/**
 * The replicated state store. Start reading at {@code StateStore}, then {@code Records}.
 *
 * <p>Every write is decided when it is applied, so all replicas agree on who won. Values are
 * opaque: this package knows nothing of queues or of the stream.
 */
package com.tidewell.tideq.state;
