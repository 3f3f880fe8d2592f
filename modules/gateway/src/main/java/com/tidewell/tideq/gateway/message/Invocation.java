package com.tidewell.tideq.gateway.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.http.Words;
import com.tidewell.tideq.gateway.wire.Slice;
import java.util.List;

/** A reusable view of what a request says about the call that it is an attempt at. */
public final class Invocation {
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

  /** The SDK's invocation ID, or empty. */
  private final Slice id = new Slice();

  private final Slice header = new Slice();

  /** The last User-Agent, and what it means. Most requests repeat it. */
  private final Encoder agent = new Encoder(256);

  private final Slice lastAgent = new Slice();
  private boolean agentDrawsAfresh;
  private boolean agentCountsFromZero;

  private long account;
  private boolean unique;
  private int attempt;
  private long signedSeconds;
  private long request;

  public static boolean isRetry(RequestHead head) {
    return new Invocation().read(head, 0, 0, 0).isRetry();
  }

  @CanIgnoreReturnValue
  public Invocation read(RequestHead head, long caller, long signedAt, long number) {
    account = caller;
    signedSeconds = signedAt;
    request = number;
    if (view(head, Header.AMZ_SDK_INVOCATION_ID, id).isEmpty())
      view(head, Header.AWS_SDK_INVOCATION_ID, id);
    if (hasId()) readAgent(view(head, Header.USER_AGENT, header));
    unique = hasId() && agentDrawsAfresh;
    attempt = hasId() ? Math.max(0, readAttempt(head)) : 0;
    return this;
  }

  public long account() {
    return account;
  }

  /** Counted from 1, or 0 if the client does not say. */
  public int attempt() {
    return attempt;
  }

  public long signedSeconds() {
    return signedSeconds;
  }

  /** A number that this loop gives to no other request. */
  public long request() {
    return request;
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
  long tag() {
    if (unique) return attempt == 1 ? AttemptTag.first(signedSeconds) : AttemptTag.ANY;
    return AttemptTag.doubtful(hasId() ? Math.max(1, attempt) : AttemptTag.ANONYMOUS, request);
  }

  boolean hasId() {
    return !id.isEmpty();
  }

  /**
   * Whether no other call can have that ID. Some SDKs draw it from a generator that a fork or a
   * snapshot copies.
   */
  boolean unique() {
    return unique;
  }

  /** As a text. A header is Latin-1, and stored keys were made from its UTF-8. */
  void encodeId(Encoder out) {
    int wide = 0;
    for (int at = id.start(); at < id.end(); at++) wide += id.array()[at] >>> 31;
    if (wide == 0) out.value(id);
    else out.text(new String(id.array(), id.start(), id.length(), ISO_8859_1));
  }

  private void readAgent(Slice name) {
    if (name.is(lastAgent)) return;
    agent.clear();
    lastAgent.set(agent.raw(name.array(), name.start(), name.length()));
    agentCountsFromZero = find(name, RUBY) >= 0;
    agentDrawsAfresh = false;
    for (int i = 0; i < UNIQUE_IDS.size() && !agentDrawsAfresh; i++)
      agentDrawsAfresh = find(name, UNIQUE_IDS.get(i)) >= 0;
  }

  /** Reads {@code attempt=2; max=3}, or the older {@code 1/40}, which begins with the retries. */
  private int readAttempt(RequestHead head) {
    int start = find(view(head, Header.AMZ_SDK_REQUEST, header), ATTEMPT);
    if (start >= 0) return numberAt(start + ATTEMPT.length(), ';') + (agentCountsFromZero ? 1 : 0);
    view(
        head, head.has(Header.AWS_SDK_RETRY) ? Header.AWS_SDK_RETRY : Header.AMZ_SDK_RETRY, header);
    return 1 + numberAt(0, '/');
  }

  /** -1 if there is none. */
  private int numberAt(int start, char delimiter) {
    int end = header.indexOf(delimiter, start);
    while (start < end && Character.isWhitespace(header.at(start) & 0xFF)) start++;
    while (start < end && Character.isWhitespace(header.at(end - 1) & 0xFF)) end--;
    long number = header.toInt(start, end);
    return number == Slice.NOT_AN_INT ? -1 : (int) number;
  }

  /** The index of the word in a header's value, or -1. Eight readable bytes follow any head. */
  private static int find(Slice value, String word) {
    for (int index = 0; index < value.length(); index += Long.BYTES) {
      long marks = Words.markEqual(Words.get(value.array(), value.start() + index), word.charAt(0));
      for (; marks != 0; marks &= marks - 1) {
        if (value.hasAt(index + Words.firstMarked(marks), word))
          return index + Words.firstMarked(marks);
      }
    }
    return -1;
  }

  @CanIgnoreReturnValue
  private static Slice view(RequestHead head, Header name, Slice into) {
    return into.set(head.array(), head.start(name), head.end(name) - head.start(name));
  }
}
