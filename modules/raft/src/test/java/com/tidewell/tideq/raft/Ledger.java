package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.PageReader;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayList;
import java.util.List;

/** A state machine that keeps every number that it is given, in order, one page each. */
final class Ledger implements StateMachine<Integer> {
  /** Told of each command as it is applied. */
  @FunctionalInterface
  interface Observer {
    void applied(long index, long timeMillis, long value, int position);
  }

  final List<Long> values = new ArrayList<>();
  final List<Epoch> epochs = new ArrayList<>();
  final GroupHost host;
  final Replica<Integer> replica;
  int snapshots;
  long prepareMillis = 20;

  private final Observer observer;
  private Pages pages;
  private int saved;

  Ledger(GroupHost host) {
    this(host, (_, _, _, _) -> {});
  }

  Ledger(GroupHost host, Observer observer) {
    this.host = host;
    this.observer = observer;
    replica = host.start(this);
  }

  static Bytes command(long value, int paddingBytes) {
    return new Encoder(8).fixed64(value).raw(Bytes.wrap(new byte[paddingBytes])).toBytes();
  }

  /** Changes a page behind the log's back, as a bug in a machine would. */
  void tamper() {
    pages.put(key(0), command(-1, 0));
  }

  @Override
  public void load(Pages loaded) {
    pages = loaded;
    values.clear();
    loaded.scanFrom(Bytes.EMPTY, (_, value) -> values.add(new Decoder(value).fixed64()));
    saved = values.size();
  }

  /** Returns how many numbers came before. */
  @Override
  public Integer apply(long index, long timeMillis, Bytes command, Location location) {
    long value = new Decoder(command).fixed64();
    observer.applied(index, timeMillis, value, values.size());
    values.add(value);
    return values.size() - 1;
  }

  @Override
  public void begin(Epoch epoch) {
    epochs.add(epoch);
  }

  @Override
  public void save() {
    for (; saved < values.size(); saved++) pages.put(key(saved), command(values.get(saved), 0));
  }

  @Override
  public Runnable prepare(PageReader snapshot, int donorNode, Runnable done) {
    snapshots++;
    return host.loop().schedule(prepareMillis, done)::cancel;
  }

  private static Bytes key(int position) {
    return new Encoder(4).fixed32(position).toBytes();
  }
}
