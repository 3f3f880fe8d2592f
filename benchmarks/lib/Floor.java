import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import module java.base;

/**
 * A send with all of Tideq taken out: as many wake-ups over loopback, and a sync on two of three
 * logs. A message is only the time at which it was due. See benchmarks/floor.sh.
 */
final class Floor {
  /** The loops of the gateway, the link, the shard and the follower. */
  private static final int HOPS_EACH_WAY = 4;

  private static final int PER_SECOND = 10_000;
  private static final int WARM_UP = 3 * PER_SECOND;
  private static final int MESSAGES = WARM_UP + 10 * PER_SECOND;
  private static final int BODY_BYTES = 4096;
  private static final int BATCH_BYTES = 1 << 20;
  private static final int READ_BYTES = 64 << 10;
  private static final int READERS = 24;
  private static final long FILE_BYTES = 512 << 20;

  private interface Work {
    void run() throws Exception;
  }

  private final long[] due = new long[MESSAGES];
  private final long[] logged = new long[MESSAGES];
  private final long[] committed = new long[MESSAGES];
  private final int[] synced = new int[3];
  private final List<Thread> writers = new ArrayList<>();
  private volatile int appended;
  private int answered;

  void main(String[] args) throws Exception {
    var there = chain();
    var back = chain();
    for (int i = 0; i < synced.length; i++) {
      int log = i;
      var file = filled(Path.of(args[0], "log" + log));
      writers.add(start(() -> write(log, file, back.in)));
    }
    long readBytesPerSecond = Long.parseLong(args[1]) * 1_000_000;
    if (readBytesPerSecond > 0) {
      var file = filled(Path.of(args[0], "backlog"));
      for (int i = 0; i < READERS; i++) start(() -> read(file, readBytesPerSecond / READERS));
    }
    start(() -> send(there.in));
    start(() -> append(there.out));
    long[] done = new long[MESSAGES];
    for (int i = 0; i < MESSAGES; i++) {
      back.out.read();
      done[i] = System.nanoTime();
    }
    report("syncs", i -> committed[i] - logged[i]);
    report("wake-ups", i -> done[i] - committed[i] + logged[i] - due[i]);
    report("both", i -> done[i] - due[i]);
  }

  private void send(OutputStream out) throws IOException {
    var random = new SplittableRandom(1);
    long next = System.nanoTime();
    for (int i = 0; i < MESSAGES; i++) {
      next += (long) (random.nextExponential() * 1e9 / PER_SECOND);
      due[i] = next;
      sleepUntil(next);
      out.write(0);
    }
  }

  private void append(InputStream in) throws IOException {
    for (int i = 0; i < MESSAGES; i++) {
      in.read();
      logged[i] = System.nanoTime();
      appended = i + 1;
      writers.forEach(LockSupport::unpark);
    }
  }

  private void write(int log, FileChannel file, OutputStream answers) throws IOException {
    var batch = aligned(BATCH_BYTES);
    long position = 0;
    for (int written = 0; written < MESSAGES; ) {
      while (appended == written) LockSupport.park();
      int count = Math.min(appended - written, BATCH_BYTES / BODY_BYTES);
      position += file.write(batch.clear().limit(count * BODY_BYTES), position % FILE_BYTES);
      file.force(false);
      written += count;
      commit(log, written, answers);
    }
  }

  private synchronized void commit(int log, int count, OutputStream answers) throws IOException {
    synced[log] = count;
    int byMajority = IntStream.of(synced).sorted().toArray()[1];
    Arrays.fill(committed, answered, byMajority, System.nanoTime());
    answers.write(new byte[byMajority - answered]);
    answered = byMajority;
  }

  private static void read(FileChannel file, long bytesPerSecond) throws IOException {
    var buffer = aligned(READ_BYTES);
    var random = ThreadLocalRandom.current();
    for (long next = System.nanoTime(); ; ) {
      next += (long) (random.nextExponential() * 1e9 * READ_BYTES / bytesPerSecond);
      sleepUntil(next);
      file.read(buffer.clear(), random.nextLong(FILE_BYTES / READ_BYTES) * READ_BYTES);
    }
  }

  private record Chain(OutputStream in, InputStream out) {}

  /** Threads that pass on what they read. The caller's reader is the last hop. */
  private static Chain chain() throws IOException {
    var first = connection();
    var last = first;
    for (int hop = 1; hop < HOPS_EACH_WAY; hop++) {
      var from = last;
      var to = connection();
      start(() -> from.out.transferTo(to.in));
      last = to;
    }
    return new Chain(first.in, new BufferedInputStream(last.out));
  }

  private static Chain connection() throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var dialled = new Socket(listener.getInetAddress(), listener.getLocalPort());
      dialled.setTcpNoDelay(true);
      return new Chain(dialled.getOutputStream(), listener.accept().getInputStream());
    }
  }

  /** Written once already, like a recycled segment. */
  private static FileChannel filled(Path path) throws IOException {
    var file = FileChannel.open(path, CREATE, READ, WRITE, ExtendedOpenOption.DIRECT);
    var block = aligned(BATCH_BYTES);
    while (file.size() < FILE_BYTES + BATCH_BYTES) file.write(block.clear());
    file.force(true);
    return file;
  }

  private static ByteBuffer aligned(int bytes) {
    var content = new byte[bytes];
    new SplittableRandom(1).nextBytes(content);
    return ByteBuffer.allocateDirect(bytes + BODY_BYTES).alignedSlice(BODY_BYTES).slice(0, bytes).put(content);
  }

  private static void sleepUntil(long nanos) {
    while (nanos - System.nanoTime() > 0) LockSupport.parkNanos(nanos - System.nanoTime());
  }

  private static Thread start(Work work) {
    return Thread.ofPlatform().daemon().start(() -> {
      try {
        work.run();
      } catch (Exception e) {
        e.printStackTrace();
        System.exit(1);
      }
    });
  }

  private static void report(String name, IntToLongFunction nanos) {
    long[] sorted = IntStream.range(WARM_UP, MESSAGES).mapToLong(nanos).sorted().toArray();
    DoubleUnaryOperator millis = share -> sorted[(int) (share * sorted.length)] / 1e6;
    System.out.printf(
        "%-8s p50 %.2f, p99 %.2f, p99.9 %.2f ms%n",
        name, millis.applyAsDouble(0.5), millis.applyAsDouble(0.99), millis.applyAsDouble(0.999));
  }
}
