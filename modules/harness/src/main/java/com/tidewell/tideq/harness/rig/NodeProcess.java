package com.tidewell.tideq.harness.rig;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One node. If its process ends without being killed, the run fails, with one exception: a node
 * that meets damaged pages while running stops, and repairs them when its supervisor starts it
 * again.
 */
public final class NodeProcess {
  private static final int LOG_LINES_SHOWN = 60;
  private static final int STOPPING_MILLIS = 200;

  private static final Pattern STOPPED_BY_DAMAGE =
      Pattern.compile("(?is)stops at once.*(corrupt|damage|checksum)");

  private static final Pattern MARK = Pattern.compile("/dev/shm/tideq-node\\d+-\\w+");

  private final int id;
  private final Path dir;
  private final Path log;
  private final Shim shim;
  private final Report report;
  private Build build;
  private volatile @Nullable Process process;
  private @Nullable Long suspendedAtNanos;
  private int openFiles;
  private List<String> wrapper = List.of();
  private volatile boolean mayMeetDamage;

  NodeProcess(int id, Path dir, Build build, Path shimLibrary, Report report) throws IOException {
    this.id = id;
    this.dir = dir;
    this.build = build;
    this.report = report;
    log = dir.resolveSibling("node" + id + ".log");
    shim = new Shim(shimLibrary, dir.resolveSibling("node" + id + ".shim"));
  }

  public int id() {
    return id;
  }

  /** Damage it only while the node is down. */
  public DataDirectory data() {
    return new DataDirectory(dir.resolve("data"), report, () -> mayMeetDamage = true);
  }

  /** Takes effect at the next start. */
  public synchronized void limitOpenFiles(int most) {
    openFiles = most;
  }

  /** From the next start, that command runs the launcher. It must keep its process ID. */
  synchronized void runUnder(List<String> command) {
    wrapper = command;
  }

  /** Starts the node unless it is running, and does not wait for it to serve. */
  public synchronized void start() throws IOException {
    if (process != null) {
      return;
    }
    report.say("start node %d", id);
    var builder = command(build);
    builder.command().addAll(0, wrapper);
    if (openFiles > 0) {
      builder
          .command()
          .addAll(0, List.of("sh", "-c", "ulimit -n " + openFiles + " && exec \"$@\"", "sh"));
    }
    builder.environment().putAll(shim.environment());
    builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    Process started = builder.start();
    process = started;
    Thread.startVirtualThread(() -> exited(started.onExit().join()));
  }

  /** Takes effect at the next start. */
  public synchronized void install(Build another) {
    report.say("install %s on node %d", another.name(), id);
    build = another;
  }

  /** What that build says as it refuses to start here. */
  public String refusalOf(Build another) throws IOException {
    Path output = dir.resolveSibling("node" + id + ".refusal");
    Process tried =
        command(another).redirectErrorStream(true).redirectOutput(output.toFile()).start();
    boolean ended = Wait.atMost(Wait.PATIENCE, () -> !tried.isAlive());
    Commands.kill(tried);
    report.expect(ended && tried.exitValue() != 0, another.name() + " ran on node " + id);
    return Files.readString(output);
  }

  private ProcessBuilder command(Build of) {
    return new ProcessBuilder(of.launcher().toString(), "node", "--dir", dir.toString());
  }

  private synchronized void exited(Process ended) {
    if (!ended.equals(process)) {
      return;
    }
    String tail = logTail();
    if (!mayMeetDamage || !STOPPED_BY_DAMAGE.matcher(tail).find()) {
      report.abort("node %d exited with status %d:\n%s".formatted(id, ended.exitValue(), tail));
      return;
    }
    report.say("node %d has stopped at the damage done to it", id);
    mayMeetDamage = false;
    process = null;
    try {
      start();
    } catch (IOException e) {
      report.fail(e);
    }
  }

  private String logTail() {
    try {
      List<String> lines = Files.readAllLines(log);
      int first = Math.max(0, lines.size() - LOG_LINES_SHOWN);
      return String.join("\n", lines.subList(first, lines.size()));
    } catch (IOException e) {
      return e.toString();
    }
  }

  public synchronized boolean isRunning() {
    return process != null;
  }

  public Optional<ProcessHandle> handle() {
    return Optional.ofNullable(process).map(Process::toHandle);
  }

  public Path log() {
    return log;
  }

  public synchronized void kill() {
    Process running = process;
    if (running != null) {
      report.say("kill node %d", id);
      process = null;
      Commands.kill(running);
    }
  }

  /** Kills the node, and takes its mark as a reboot would. Unsynced writes still survive. */
  public synchronized void reboot() throws IOException {
    kill();
    report.say("reboot the machine of node %d", id);
    forgetMark();
  }

  /** Its log names the file. */
  void forgetMark() throws IOException {
    if (!Files.exists(log)) {
      return;
    }
    for (var mark : MARK.matcher(Files.readString(log, ISO_8859_1)).results().toList()) {
      Files.deleteIfExists(Path.of(mark.group()));
    }
  }

  /** With SIGTERM, as an operator would. */
  public synchronized void stop() {
    Process running = requireNonNull(process);
    report.say("stop node %d", id);
    process = null;
    running.destroy();
    Wait.until("node " + id + " to stop", () -> !running.isAlive());
  }

  public void pause() throws IOException {
    report.say("pause node %d", id);
    signal("STOP");
  }

  /** Like a pause, but its monotonic clocks stand still too, as on a suspended machine. */
  public void suspend() throws IOException {
    report.say("suspend node %d", id);
    signal("STOP");
    // The signal takes a moment to reach every thread, and no clock may run backwards.
    Wait.millis(STOPPING_MILLIS);
    suspendedAtNanos = System.nanoTime();
  }

  public void resume() throws IOException {
    if (suspendedAtNanos != null) {
      shim.skip(System.nanoTime() - suspendedAtNanos);
      suspendedAtNanos = null;
    }
    report.say("resume node %d", id);
    signal("CONT");
  }

  private synchronized void signal(String name) throws IOException {
    Commands.run("sh", "-c", "kill -" + name + " " + requireNonNull(process).pid());
  }

  public void slowDisk(int millisPerSync) {
    report.say("slow the disk of node %d by %d ms a sync", id, millisPerSync);
    shim.delaySyncs(millisPerSync);
  }

  public void stallDisk() {
    report.say("stall the disk of node %d", id);
    shim.delaySyncs(Shim.STALLED);
  }

  public void mendDisk() {
    shim.delaySyncs(0);
  }

  /** Beyond 15 minutes the node would rightly refuse the clients' signatures. */
  public void offsetClock(int seconds) {
    report.say("set the wall clock of node %d to %+d s", id, seconds);
    shim.offsetClock(seconds);
  }

  /** The memory that the process occupies, from Linux's {@code /proc}. */
  public synchronized long residentMb() throws IOException {
    Path status = Path.of("/proc", Long.toString(requireNonNull(process).pid()), "status");
    return Files.readAllLines(status).stream()
        .filter(line -> line.startsWith("RssAnon:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
        .sum();
  }
}
