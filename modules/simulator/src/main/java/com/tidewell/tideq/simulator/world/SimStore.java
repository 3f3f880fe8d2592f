package com.tidewell.tideq.simulator.world;

import com.google.common.base.Splitter;
import com.tidewell.tideq.backup.NodeBackup;
import com.tidewell.tideq.backup.archive.Envelope;
import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.store.Store;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.simkit.TappedPeers;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An object store that is slow, fails, and loses answers, and the nodes' way to it. */
public final class SimStore implements Store {
  /** In each million seeds, the ten thousand from this one on back up their messages. */
  public static final long FIRST_SEED = 880_000;

  public static final List<String> SITE = List.of("simulated");
  public static final Envelope ENVELOPE = new Envelope(new byte[32]);

  private static final int ORDER_TO_BE_READY = 2;
  private static final int ORDER_TO_PASS = 3;

  /** Ends an errand with no answer. */
  private static final class Hung extends Error {}

  private final World world;
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final NavigableSet<Long> readyNanos = new TreeSet<>();
  private final int objectBytes;
  private Consumer<String> onCreate = _ -> {};
  private Predicate<String> hangs = _ -> false;
  private IntToLongFunction extraMillis = _ -> 0;
  private int failOneIn;
  private int slowestMillis = 5;

  SimStore(World world) {
    this.world = world;
    objectBytes = world.dice.powerOfTwo(10, 16);
  }

  static boolean isPartOf(long seed) {
    return seed % 1_000_000 / 10_000 == FIRST_SEED / 10_000;
  }

  /** With 0 no call fails. */
  public void behave(int failOneIn, int slowestMillis) {
    this.failOneIn = failOneIn;
    this.slowestMillis = slowestMillis;
  }

  /** The listener runs after the event in which an object is created, and gets its name. */
  public void onCreate(Consumer<String> listener) {
    onCreate = listener;
  }

  /** A node that creates an object of such a name gets no answer, ever. */
  public void hangWrites(Predicate<String> names) {
    hangs = names;
  }

  /** Each errand takes so many milliseconds longer, by its node. */
  public void slowDown(IntToLongFunction millisOfNode) {
    extraMillis = millisOfNode;
  }

  private static void runUnlessHung(Runnable errand) {
    try {
      errand.run();
    } catch (Hung _) {
      // Its thread would never return.
    }
  }

  NodeBackup newBackup(int node, Loop home) {
    var errands =
        new Errands(task ->
            world.simulation.afterMillis(
                world.dice.anyScale(slowestMillis) + extraMillis.applyAsLong(node),
                () -> home.execute(() -> runUnlessHung(task))));
    return new NodeBackup(new NodeBackup.Means(ENVELOPE, SITE, _ -> this, errands, objectBytes));
  }

  /**
   * Holds some of a cut's own messages up, though not so long that it fails. Otherwise all nodes
   * would pass it within a millisecond, and any order of them would do.
   */
  Peers delayingOrders(Peers peers, Loop loop) {
    return new TappedPeers(
        peers,
        new TappedPeers.Tap() {
          private boolean isOfBackup;

          @Override
          public boolean carries(int port) {
            isOfBackup = port == Ports.BACKUP;
            return true;
          }

          @Override
          public boolean letsPass(int node, Encodable message) {
            if (!isOfBackup) return true;
            var bytes = message.toBytes();
            if (new Decoder(bytes).u8() == ORDER_TO_BE_READY) readyNanos.add(world.nowNanos());
            if (!world.dice.oneIn(new Decoder(bytes).u8() == ORDER_TO_PASS ? 2 : 40)) return true;
            loop.schedule(
                world.dice.between(1, 1_200),
                () -> peers.send(node, Ports.BACKUP, out -> out.raw(bytes)));
            return false;
          }
        });
  }

  /** When nodes were last told to be ready for a cut, up to that time. */
  public long readyNanosBy(long nanos) {
    return Invariant.present(readyNanos.floor(nanos), "an order to be ready");
  }

  /** A copy of it as it is now, which never fails. */
  public Store copy() {
    var copy = new SimStore(world);
    copy.objects.putAll(objects);
    return copy;
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    if (hangs.test(name)) throw new Hung();
    perhapsFail();
    boolean isNew = objects.putIfAbsent(name, content) == null;
    if (isNew) world.simulation.afterMicros(0, () -> onCreate.accept(name));
    perhapsFail();
    return isNew;
  }

  @Override
  public byte @Nullable [] read(String name) throws IOException {
    perhapsFail();
    return objects.get(name);
  }

  @Override
  public List<String> list(String folder, String after) throws IOException {
    perhapsFail();
    int start = folder.isEmpty() ? 0 : folder.length() + 1;
    return (folder.isEmpty() ? objects : inside(folder))
        .keySet().stream()
            .map(name -> Splitter.on('/').splitToList(name.substring(start)).getFirst())
            .filter(name -> name.compareTo(after) > 0)
            .distinct()
            .toList();
  }

  @Override
  public void delete(String name) throws IOException {
    perhapsFail();
    objects.remove(name);
  }

  @Override
  public void deleteFolder(String folder) throws IOException {
    perhapsFail();
    inside(folder).clear();
    world.trace.count("runs reclaimed", 1);
  }

  @Override
  public void close() {}

  private SortedMap<String, byte[]> inside(String folder) {
    return objects.subMap(folder + "/", folder + (char) ('/' + 1));
  }

  private void perhapsFail() throws IOException {
    if (failOneIn > 0 && world.dice.oneIn(failOneIn)) throw new IOException("the store is down");
  }
}
