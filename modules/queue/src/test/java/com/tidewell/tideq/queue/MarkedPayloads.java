package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Matcher;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Stands for a leader's cipher. Its payloads are encrypted only in form, and say their flaws. */
public final class MarkedPayloads implements Matcher {
  public static final String ALTERED = "altered";

  /** The one key that no shard's leader holds. */
  public static final int KEY_NO_LEADER_HAS = 404;

  private static final int TEXT_AT = Payloads.KEY_ID_AT + Integer.BYTES;

  public static Bytes under(int keyId, String text) {
    var header = new byte[Payloads.KEY_ID_AT];
    header[0] = Payloads.ENCRYPTED;
    return new Encoder(0).raw(Bytes.wrap(header)).fixed32(keyId).raw(Bytes.utf8(text)).toBytes();
  }

  public static String textOf(Bytes payload) {
    return payload.slice(TEXT_AT, payload.length() - TEXT_AT).asUtf8();
  }

  @Override
  public Function<Bytes, Result> compile(Bytes criteria) {
    return RAW.compile(criteria);
  }

  @Override
  public @Nullable Refusal authenticate(Decoder payload, long owner, long wallMillis) {
    payload.skip(Payloads.KEY_ID_AT);
    if (payload.fixed32() == KEY_NO_LEADER_HAS) return Refusal.KEY_MISSING;
    return payload.rest().asUtf8().equals(ALTERED) ? Refusal.PAYLOAD_ALTERED : null;
  }
}
