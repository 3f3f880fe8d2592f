package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.backup.archive.BadObjectException;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.backup.restore.Cut;
import com.tidewell.tideq.backup.restore.CutCheck;
import com.tidewell.tideq.backup.restore.Findings;
import com.tidewell.tideq.server.BackupRuntime;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "verify",
    description =
        "Read the newest cut as a restore would, and name each object or body that is missing or damaged.")
final class VerifyBackupCommand implements Callable<Integer> {
  @ParentCommand private @Nullable BackupCommand parent;

  @Mixin private BackupSource source = new BackupSource();

  @Option(names = "--at", paramLabel = "TIME", description = "The newest cut up to that time.")
  private @Nullable String at;

  @Mixin private Output output = new Output();

  static CutCheck checkOf(Cut cut, long totalBytes, Output output) {
    return new CutCheck(cut, BackupRuntime.newErrands(), progress(totalBytes, output));
  }

  private static LongConsumer progress(long totalBytes, Output output) {
    var doneBytes = new AtomicLong();
    return bytes ->
        output.progress(
            "Read %s of %s"
                .formatted(Terminal.bytes(doneBytes.addAndGet(bytes)), Terminal.bytes(totalBytes)));
  }

  @Override
  public Integer call() throws IOException {
    var tideq = Objects.requireNonNull(parent).tideq();
    try (var opened = source.open(tideq)) {
      var entry = opened.shelf().cutAt(BackupSource.millisOf(at));
      var cut = read(entry);
      var manifest = cut == null ? entry.read() : cut.manifest();
      var runs = manifest.runs();
      int objects = Run.namesOf(runs).size();
      long bytes = Run.bytesOf(runs);
      var findings =
          new CutCheck(
                  entry.archive(), manifest, BackupRuntime.newErrands(), progress(bytes, output))
              .ofAll();
      var faults = new ArrayList<>(findings.lines(cut == null ? null : cut.catalog()));
      faults.addAll(opened.shelf().faults());
      boolean isStoreSound = faults.isEmpty();
      if (cut != null) faults.addAll(source.lackingMasterKeys(cut, tideq));
      String time = BackupSource.timeOf(entry.timeMillis());
      var answer = JsonMapper.shared().createObjectNode().put("time", time);
      int lost = manifest.parts().stream().mapToInt(part -> part.lost().size()).sum();
      answer.put("lost", lost);
      faults.forEach(answer.put("objects", objects).put("bytes", bytes).putArray("faults")::add);
      output.print(
          answer,
          _ ->
              faults.isEmpty()
                  ? "The cut of %s is whole%s: %s, %s."
                      .formatted(
                          time,
                          lost == 0
                              ? ""
                              : ", but for the "
                                  + Terminal.counted(lost, "message")
                                  + " that the cluster itself had lost",
                          Terminal.counted(objects, "object"),
                          Terminal.bytes(bytes))
                  : isStoreSound
                      ? String.join("\n", faults) + "\nKeep today's master-keys with founding.yaml."
                      : "%s\nThe cut of %s %s. Run 'tideq backup stop' and 'start', which stores everything anew."
                          .formatted(
                              String.join("\n", faults), time, wordsFor(findings.verdict())));
      return faults.isEmpty() ? 0 : 1;
    }
  }

  /** Null if its catalog is bad. The check then says so, beside all else that it finds. */
  private static @Nullable Cut read(Shelf.Entry entry) throws IOException {
    try {
      return Cut.read(entry.archive(), entry.timeMillis());
    } catch (BadObjectException _) {
      return null;
    }
  }

  private static String wordsFor(Findings.Verdict verdict) {
    return switch (verdict) {
      case WHOLE, FLAWED -> "can be restored today, but the backup is not sound";
      case LACKS_BODIES -> "can be restored only without those messages";
      case LACKS_ROWS -> "cannot be restored";
    };
  }
}
