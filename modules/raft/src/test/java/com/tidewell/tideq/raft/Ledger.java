package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A state machine that keeps every number that it is given, in order, one page each. */
public final class Ledger implements StateMachine<Outcomes<Integer>> {
  /** Told of each command as it is applied. */
  @FunctionalInterface
  interface Observer {
    void applied(long index, long timeMillis, long value, int position);
  }

  public final List<Long> values = new ArrayList<>();
  public final List<Epoch> epochs = new ArrayList<>();
  final GroupHost host;
  public final Replica<Outcomes<Integer>> replica;
  public int snapshots;
  public boolean runsLeases;
  boolean commandsAreHeavy;
  public long prepareMillis = 20;

  private final Observer observer;
  private Pages pages;
  private int saved;

  public Ledger(GroupHost host) {
    this(host, (_, _, _, _) -> {});
  }

  Ledger(GroupHost host, Observer observer) {
    this.host = host;
    this.observer = observer;
    replica = host.start(this);
  }

  public static Encodable command(long value, int paddingBytes) {
    return out -> out.fixed64(value).raw(Bytes.wrap(new byte[paddingBytes]));
  }

  public static void submit(
      Replica<Outcomes<Integer>> replica,
      List<Encodable> commands,
      long deadlineMillis,
      Consumer<List<Proposal<Integer>>> done) {
    var run =
        new Commands() {
          @Override
          public int count() {
            return commands.size();
          }

          @Override
          public void encode(int position, Encoder out) {
            commands.get(position).encode(out);
          }
        };
    replica.submit(run, deadlineMillis, new Outcomes<>(commands.size(), done));
  }

  /** Changes a page behind the log's back, as a bug in a machine would. */
  public void tamper() {
    pages.put(key(0), command(-1, 0).toBytes());
  }

  @Override
  public boolean isHeavy(Decoder command) {
    return commandsAreHeavy;
  }

  @Override
  public void load(Pages loaded) {
    pages = loaded;
    values.clear();
    loaded.scanFrom(Bytes.EMPTY, (_, value) -> values.add(new Decoder(value).fixed64()));
    saved = values.size();
  }

  /** The result is how many numbers came before. */
  @Override
  public void apply(
      long index,
      long timeMillis,
      Decoder command,
      long address,
      int length,
      @Nullable Outcomes<Integer> waiter) {
    long value = command.fixed64();
    observer.applied(index, timeMillis, value, values.size());
    values.add(value);
    if (waiter != null) waiter.applied(values.size() - 1);
  }

  @Override
  public boolean runsLeases() {
    return runsLeases;
  }

  @Override
  public void begin(Epoch epoch) {
    epochs.add(epoch);
  }

  @Override
  public void save() {
    for (; saved < values.size(); saved++)
      pages.put(key(saved), command(values.get(saved), 0).toBytes());
  }

  @Override
  public Runnable prepare(Pages snapshot, int donorNode, Runnable done) {
    snapshots++;
    return host.loop().schedule(prepareMillis, done)::cancel;
  }

  private static Bytes key(int position) {
    return new Encoder(4).fixed32(position).toBytes();
  }
}
