package com.tidewell.tideq.gateway.message;

import com.google.common.primitives.Ints;
import com.tidewell.tideq.gateway.http.RequestHead;
import java.util.function.Supplier;

/**
 * What stays the same over the attempts at one call: the SDK's invocation ID, or else one that the
 * gateway has made, which covers only the cluster's own retries.
 *
 * @param attempt counted from 1, or 0 if the client does not say
 */
public record Invocation(long account, String id, int attempt, long signedSeconds) {
  private static final String ID = "amz-sdk-invocation-id";
  private static final String REQUEST = "amz-sdk-request";
  private static final String ATTEMPT = "attempt=";

  public static Invocation of(
      RequestHead headers, long account, long signedSeconds, Supplier<String> freshId) {
    String id = headers.get(ID, "");
    return id.isEmpty()
        ? new Invocation(account, freshId.get(), 0, signedSeconds)
        : new Invocation(account, id, attempt(headers.get(REQUEST, "")), signedSeconds);
  }

  public boolean isRetry() {
    return attempt > 1;
  }

  /** See {@link DedupKey#firstAttempt}. */
  int firstAttemptMark() {
    return attempt == 1 ? (int) signedSeconds : 0;
  }

  /** Reads a header such as {@code attempt=2; max=3}. */
  private static int attempt(String header) {
    int start = header.indexOf(ATTEMPT);
    if (start < 0) return 0;
    int end = header.indexOf(';', start);
    Integer attempt =
        Ints.tryParse(
            header.substring(start + ATTEMPT.length(), end < 0 ? header.length() : end).strip());
    return attempt == null ? 0 : attempt;
  }
}
