package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/**
 * The command that stores one message, as a reusable view of borrowed bytes. Without its body it is
 * a <i>probe</i>, for when there is no room: that can only find an earlier attempt.
 *
 * <pre>
 * in the log:    | kind | subject | version | key | tag | checksum | body |
 * from a caller:                            | key | tag | checksum | length, 4 bytes | body |
 * </pre>
 */
public final class Append implements Command {
  public long subject;
  long version;
  public long keyHigh;
  public long keyLow;
  public long attempt;
  boolean isProbe;

  /** Whether it is an entry of format 1 or 2, and must apply as it did then. */
  boolean isFormer;

  /** False in every entry of format 4 or older. */
  boolean isDoubtfulRetry;

  long tag;
  int checksum;

  private final Decoder body = new Decoder();

  /** Reads what follows the kind. */
  Append readCommand(Kind kind, Decoder in) {
    subject = in.number();
    version = in.number();
    readKey(in);
    isProbe = kind == Kind.PROBE || kind == Kind.FORMER_PROBE;
    isFormer = kind == Kind.FORMER_APPEND || kind == Kind.FORMER_PROBE;
    isDoubtfulRetry = kind == Kind.DOUBTFUL_RETRY_APPEND;
    if (!isProbe) {
      readTagAndChecksum(in);
      in.view(in.remaining(), body);
    }
    return this;
  }

  /** Takes a caller's next message, and keeps the subject and the version. */
  void readMessage(Decoder in) {
    readKey(in);
    isDoubtfulRetry = AttemptTag.isDoubtfulRetry(attempt);
    readTagAndChecksum(in);
    in.view(in.fixed32(), body);
  }

  void forgetBody() {
    body.forget();
  }

  int bodyBytes() {
    return body.remaining();
  }

  Stream.Key key() {
    return new Stream.Key(keyHigh, keyLow, attempt);
  }

  @Override
  public void encode(Encoder out) {
    out.choice(kind()).number(subject).number(version);
    Stream.Key.encode(out, keyHigh, keyLow, attempt);
    if (!isProbe) out.signed(tag).fixed32(checksum).raw(body.array(), body.position(), bodyBytes());
  }

  private Kind kind() {
    if (isProbe) return Kind.PROBE;
    return isDoubtfulRetry ? Kind.DOUBTFUL_RETRY_APPEND : Kind.APPEND;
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
