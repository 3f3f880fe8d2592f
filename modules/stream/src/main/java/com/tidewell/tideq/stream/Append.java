package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/**
 * The command that stores one message, as a reusable view of borrowed bytes. Without its body it is
 * a <i>probe</i>, for when there is no room: that can only find an earlier attempt.
 *
 * <pre>
 * in the log:    | kind | subject | version | key | date, if dated | tag | checksum | body |
 * from a caller:                            | key | tag | checksum | length, 4 bytes | body |
 * </pre>
 */
public final class Append implements Command {
  private static final long DATE_MASK = (1 << 21) - 1;

  public long subject;
  long version;
  public long keyHigh;
  public long keyLow;
  public long attempt;

  /** An entry of an earlier format must apply as it did then. */
  public Kind kind = Kind.APPEND;

  /** If it is dated: a log time before its call reached a node. The log has only the low bits. */
  long date;

  long tag;
  int checksum;

  private final Decoder body = new Decoder();

  /** Reads what follows the kind. */
  Append readCommand(Kind kind, Decoder in) {
    subject = in.number();
    version = in.number();
    readKey(in);
    this.kind = kind;
    if (isDated()) date = in.number();
    if (!isProbe()) {
      readTagAndChecksum(in);
      in.view(in.remaining(), body);
    }
    return this;
  }

  /** Takes a caller's next message, and keeps the subject and the version. */
  void readMessage(Decoder in) {
    readKey(in);
    readTagAndChecksum(in);
    in.view(in.fixed32(), body);
  }

  void forgetBody() {
    body.forget();
  }

  int bodyBytes() {
    return body.remaining();
  }

  public Stream.Key key() {
    return new Stream.Key(keyHigh, keyLow, attempt);
  }

  @Override
  public void encode(Encoder out) {
    out.choice(kind).number(subject).number(version);
    Stream.Key.encode(out, keyHigh, keyLow, attempt);
    if (isDated()) out.number(date & DATE_MASK);
    if (!isProbe())
      out.signed(tag).fixed32(checksum).raw(body.array(), body.position(), bodyBytes());
  }

  boolean isProbe() {
    return kind == Kind.PROBE || kind == Kind.DATED_PROBE || kind == Kind.FORMER_PROBE;
  }

  /** The earliest that its call can have arrived, given the time of its entry. */
  public long arrivedMillis(long timeMillis) {
    long waitedMillis = isDated() ? (timeMillis - date) & DATE_MASK : Long.MAX_VALUE;
    return timeMillis - Math.min(waitedMillis, CallLimits.UNDER_WAY_MILLIS);
  }

  private boolean isDated() {
    return kind == Kind.DATED_APPEND || kind == Kind.DATED_PROBE;
  }

  /** The kind that stores this message, or only looks for it. */
  Kind kindIn(ClusterVersion active, boolean asProbe) {
    boolean isOfVersion8 = active.atLeast(ClusterVersion.V8);
    if (isOfVersion8 && attempt == AttemptTag.ANY)
      return asProbe ? Kind.DATED_PROBE : Kind.DATED_APPEND;
    if (asProbe) return Kind.PROBE;
    if (isOfVersion8 && AttemptTag.isDoubtful(attempt)) return Kind.DOUBTFUL_APPEND;
    return AttemptTag.isDoubtfulRetry(attempt) ? Kind.DOUBTFUL_RETRY_APPEND : Kind.APPEND;
  }

  private void readKey(Decoder in) {
    keyHigh = in.fixed64();
    keyLow = in.fixed64();
    attempt = AttemptTag.decode(in);
  }

  private void readTagAndChecksum(Decoder in) {
    tag = in.signed();
    checksum = in.fixed32();
  }
}
