package com.tidewell.tideq.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at one action.
 *
 * @param target the {@code X-Amz-Target}; see {@link Actions}
 * @param json the request body (a form if the target is {@link Actions#QUERY}), which must not
 *     change until the call has an outcome
 * @param timeout covers connecting, sending and the whole answer
 * @param invocation the SDK-style retry headers, or null to send none
 */
@SuppressWarnings("ArrayRecordComponent") // Bodies are handed over, never compared or copied.
public record Call(
    Credentials credentials,
    String target,
    byte[] json,
    Duration timeout,
    @Nullable Invocation invocation) {
  /** Longer than the longest poll, and than the server holds a call through a failover. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(35);

  /** A call with the default timeout and no retry headers. */
  public Call(Credentials credentials, String target, byte[] json) {
    this(credentials, target, json, DEFAULT_TIMEOUT, null);
  }

  public Call withTimeout(Duration newTimeout) {
    return new Call(credentials, target, json, newTimeout, invocation);
  }

  public Call withInvocation(Invocation newInvocation) {
    return new Call(credentials, target, json, timeout, newInvocation);
  }

  /** The same call as an SDK would retry it. */
  public Call nextAttempt() {
    return invocation == null ? this : withInvocation(invocation.next());
  }
}
