package com.tidewell.tideq.gateway.message;

import com.google.common.primitives.Ints;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.RequestHead;
import java.util.List;

/**
 * What a request says about the call that it is an attempt at.
 *
 * @param id the SDK's invocation ID, or empty
 * @param unique whether no other call can have that ID. Some SDKs draw it from a generator that a
 *     fork or a snapshot copies.
 * @param attempt counted from 1, or 0 if the client does not say
 * @param request a number that this loop gives to no other request
 */
public record Invocation(
    long account, String id, boolean unique, int attempt, long signedSeconds, long request) {
  private static final String RUBY = "aws-sdk-ruby3/";

  /** How the clients that are known to draw each ID afresh name themselves in User-Agent. */
  private static final List<String> UNIQUE_IDS =
      List.of(
          "tideq-client",
          "aws-sdk-java/2.",
          "Botocore",
          "botocore/",
          "aws-cli/",
          "aws-sdk-js/3.",
          "aws-sdk-go-v2/",
          "aws-sdk-dotnet",
          RUBY);

  private static final String ATTEMPT = "attempt=";

  public static Invocation of(RequestHead headers, long account, long signedSeconds, long request) {
    String id = headers.get(Header.AMZ_SDK_INVOCATION_ID);
    if (id.isEmpty()) id = headers.get(Header.AWS_SDK_INVOCATION_ID);
    if (id.isEmpty()) return new Invocation(account, "", false, 0, signedSeconds, request);
    String agent = headers.get(Header.USER_AGENT);
    return new Invocation(
        account, id, drawsAfresh(agent), attempt(headers, agent), signedSeconds, request);
  }

  public static boolean isRetry(RequestHead headers) {
    return of(headers, 0, 0, 0).isRetry();
  }

  /** Whether it says so. A proxy's repeat of a first attempt does not. */
  public boolean isRetry() {
    return attempt > 1;
  }

  /** Whether the client's earlier attempts can be recognised for sure, and there may be some. */
  public boolean mayReplay() {
    return unique && attempt != 1;
  }

  /** The {@link AttemptTag} for a hash that covers the ID. */
  public long tag() {
    if (unique) return attempt == 1 ? AttemptTag.first(signedSeconds) : AttemptTag.ANY;
    return AttemptTag.doubtful(id.isEmpty() ? AttemptTag.ANONYMOUS : Math.max(1, attempt), request);
  }

  private static boolean drawsAfresh(String agent) {
    for (int i = 0; i < UNIQUE_IDS.size(); i++) {
      if (agent.contains(UNIQUE_IDS.get(i))) return true;
    }
    return false;
  }

  /** Reads {@code attempt=2; max=3}, or the older {@code 1/40}, which begins with the retries. */
  private static int attempt(RequestHead headers, String agent) {
    String header = headers.get(Header.AMZ_SDK_REQUEST);
    int start = header.indexOf(ATTEMPT);
    if (start >= 0) {
      int number = numberIn(header, start + ATTEMPT.length(), ';');
      return Math.max(0, agent.contains(RUBY) ? number + 1 : number);
    }
    return Math.max(
        0,
        1
            + numberIn(
                headers.get(
                    headers.has(Header.AWS_SDK_RETRY)
                        ? Header.AWS_SDK_RETRY
                        : Header.AMZ_SDK_RETRY),
                0,
                '/'));
  }

  /** -1 if there is none. */
  private static int numberIn(String header, int start, char delimiter) {
    int end = header.indexOf(delimiter, start);
    Integer number =
        Ints.tryParse(header.substring(start, end < 0 ? header.length() : end).strip());
    return number == null ? -1 : number;
  }
}
