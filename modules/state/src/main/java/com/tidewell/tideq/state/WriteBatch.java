package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The writes that share one log entry. Each keeps its own deadline, so that a late one does not
 * take the others with it.
 *
 * <pre>| relies on | for each write: | deadline + 1, or 0 | kind u8 | space | fields | |</pre>
 */
final class WriteBatch {
  private static final int CREATE = 1;
  private static final int SWAP = 2;
  private static final int RETIRE = 3;
  private static final int RAISE_FLOOR = 4;
  private static final int RETIRE_CLOSED = 5;
  private static final WriteOutcome EXPIRED = new WriteOutcome.Failed(Proposal.Failure.EXPIRED);

  private final Encoder writes = new Encoder(128);
  private final List<Consumer<WriteOutcome>> callbacks = new ArrayList<>();
  private long reliesOn;

  static List<WriteOutcome> apply(Bytes command, long timeMillis, Records records) {
    var in = new Decoder(command);
    records.relyOn(in.number());
    var outcomes = new ArrayList<WriteOutcome>();
    while (in.remaining() > 0) {
      long expiresMillis = in.number();
      var write = decode(in);
      boolean late = expiresMillis != 0 && timeMillis >= expiresMillis;
      outcomes.add(late ? EXPIRED : records.apply(write));
    }
    return outcomes;
  }

  void add(Write write, long reliesOn, long deadlineMillis, Consumer<WriteOutcome> done) {
    this.reliesOn = Math.max(this.reliesOn, reliesOn);
    writes.number(deadlineMillis == Replica.NO_DEADLINE ? 0 : Math.max(0, deadlineMillis) + 1);
    switch (write) {
      case Write.Create w ->
          writes.u8(CREATE).number(w.space()).number(w.key()).bytes(w.value()).bool(w.pinned());
      case Write.Swap w ->
          writes
              .u8(SWAP)
              .number(w.space())
              .number(w.key())
              .number(w.revision())
              .bytes(w.value())
              .bool(w.pinned());
      case Write.Retire w ->
          writes.u8(RETIRE).number(w.space()).number(w.key()).number(w.revision());
      case Write.RaiseFloor w ->
          writes.u8(RAISE_FLOOR).number(w.space()).number(w.revision()).number(w.floor());
      case Write.RetireClosed w -> writes.u8(RETIRE_CLOSED).number(w.space()).number(w.key());
    }
    callbacks.add(done);
  }

  int sizeBytes() {
    return writes.size();
  }

  Bytes command() {
    return new Encoder(writes.size() + 10).number(reliesOn).raw(writes.toBytes()).toBytes();
  }

  void answer(Proposal<List<WriteOutcome>> proposal) {
    for (int i = 0; i < callbacks.size(); i++) {
      callbacks
          .get(i)
          .accept(
              switch (proposal) {
                case Proposal.Applied(var outcomes) -> outcomes.get(i);
                case Proposal.Failed(var failure) -> new WriteOutcome.Failed(failure);
              });
    }
  }

  private static Write decode(Decoder in) {
    int kind = in.u8();
    long space = in.number();
    return switch (kind) {
      case CREATE -> new Write.Create(space, in.number(), in.bytes(), in.bool());
      case SWAP -> new Write.Swap(space, in.number(), in.number(), in.bytes(), in.bool());
      case RETIRE -> new Write.Retire(space, in.number(), in.number());
      case RAISE_FLOOR -> new Write.RaiseFloor(space, in.number(), in.number());
      case RETIRE_CLOSED -> new Write.RetireClosed(space, in.number());
      default -> throw new MalformedException("unknown write " + kind);
    };
  }
}
