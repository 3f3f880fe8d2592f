package com.tidewell.tideq.storage.local;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.StorageSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Times commits, a restart and cold reads on real files.
 *
 * <p>Arguments: a directory to work in, and {@code direct} or {@code buffered}.
 */
public final class StorageBenchmark {
  private static final int LOOPS = 4;
  private static final int BODY_BYTES = 4096;
  private static final int BACKLOG_RECORDS = 300_000;
  private static final Bytes HEAD = Bytes.wrap(new byte[24]);

  private final Path directory;
  private final StorageSettings settings;
  private final Bytes body;

  private StorageBenchmark(Path directory, boolean direct) {
    this.directory = directory;
    this.settings = StorageSettings.of(4L << 30).withDirectWrites(direct);
    var bytes = new byte[BODY_BYTES];
    new Random(1).nextBytes(bytes);
    this.body = Bytes.wrap(bytes);
  }

  public static void main(String[] args) throws IOException {
    var directory = Files.createTempDirectory(Path.of(args[0]), "storage-benchmark");
    try {
      new StorageBenchmark(directory, args[1].equals("direct")).run();
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void run() {
    RealNode.format(directory);
    List<Client> backlog;
    try (var node = new RealNode(directory, settings)) {
      var clients = clients(node);
      write("warm-up, new files", node, clients, 400_000, 64);
      write("one record at a time", node, clients.subList(0, 1), 10_000, 1);
      write("saturated", node, clients, 1_000_000, 256);
      clients.forEach(client -> client.retains = true);
      write("growing backlog", node, clients, BACKLOG_RECORDS, 256);
      backlog = clients;
    }
    long start = System.nanoTime();
    try (var node = new RealNode(directory, settings)) {
      var clients = clients(node);
      var replayed = new LongAdder();
      finish(node, clients, client -> client.replay(replayed));
      System.out.printf(
          "%-22s %,d records in %.2f s%n", "restart", replayed.sum(), secondsSince(start));

      start = System.nanoTime();
      finish(node, clients, client -> client.read(backlog.get(client.id).retained, 0));
      System.out.printf(
          "%-22s %,.0f records/s%n", "cold reads", BACKLOG_RECORDS / secondsSince(start));
    }
  }

  private void write(String name, RealNode node, List<Client> clients, int records, int window) {
    var before = node.storage.stats();
    long start = System.nanoTime();
    long startCpu = cpuNanos();
    clients.forEach(client -> client.commitNanos.clear());
    finish(node, clients, client -> client.write(records / clients.size(), window));
    double seconds = secondsSince(start);
    var after = node.storage.stats();
    long[] nanos =
        clients.stream()
            .flatMapToLong(client -> client.commitNanos.longStream())
            .sorted()
            .toArray();
    System.out.printf(
        "%-22s %,.0f records/s, %,.0f syncs/s, commit p50 %,d us, p99 %,d us, %.1f us CPU and %.2f log bytes a body byte%n",
        name,
        records / seconds,
        (after.syncs() - before.syncs()) / seconds,
        nanos[nanos.length / 2] / 1000,
        nanos[nanos.length * 99 / 100] / 1000,
        (cpuNanos() - startCpu) / 1e3 / records,
        (after.writtenBytes() - before.writtenBytes()) / ((double) records * BODY_BYTES));
  }

  private List<Client> clients(RealNode node) {
    return IntStream.range(0, LOOPS).mapToObj(id -> new Client(node, id)).toList();
  }

  private static void finish(RealNode node, List<Client> clients, Consumer<Client> work) {
    for (var client : clients) {
      client.done = new CompletableFuture<>();
      client.loop.execute(() -> work.accept(client));
    }
    clients.forEach(client -> node.join(client.done));
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private final class Client {
    private static final int READ_WINDOW = 512;

    final int id;
    final Loop loop;
    final GroupStorage group;
    final LongArrayList commitNanos = new LongArrayList();
    final List<Location> retained = new ArrayList<>();
    CompletableFuture<Object> done;
    boolean retains;

    Client(RealNode node, int id) {
      this.id = id;
      this.loop = node.newLoop();
      this.group = node.storage.attach(id, loop);
    }

    void write(int records, int window) {
      long start = System.nanoTime();
      for (int i = 0; i < Math.min(records, window); i++) {
        var location = group.append(HEAD, body);
        if (!retains) continue;
        group.retain(location);
        retained.add(location);
      }
      group.whenSynced(() -> {
        commitNanos.add(System.nanoTime() - start);
        if (records > window) write(records - window, window);
        else done.complete(this);
      });
    }

    void replay(LongAdder count) {
      group.replay((location, _) -> {
        group.retain(location);
        count.increment();
      });
      done.complete(this);
    }

    void read(List<Location> locations, int from) {
      int to = Math.min(locations.size(), from + READ_WINDOW);
      var unread = new AtomicInteger(to - from);
      for (var location : locations.subList(from, to)) {
        group.read(
            location,
            record -> {
              Objects.requireNonNull(record);
              if (unread.decrementAndGet() > 0) return;
              if (to < locations.size()) read(locations, to);
              else done.complete(this);
            });
      }
    }
  }
}
