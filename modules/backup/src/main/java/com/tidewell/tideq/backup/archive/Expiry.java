package com.tidewell.tideq.backup.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Deletes old cuts, and the runs that only they need.
 *
 * <p>Invariant: <b>no kept cut loses an object.</b> A cut has only the runs of the one that it
 * builds on, and new ones. So a run from before the oldest kept cut is needed only if one of the
 * first kept cuts has it.
 */
public final class Expiry {
  /** One would do, but for a new leader that builds on a cut which is then overtaken. */
  private static final int WITNESSES = 16;

  /** A restore that is given up says nothing, so its cut is kept only so much longer. */
  private static final long WANTED_MILLIS = 24 * 3_600_000L;

  private Expiry() {}

  /**
   * The newest cut stays, however old it is. A sealed chain is left alone, and a cut that a restore
   * reads before it seals.
   *
   * @param building the parts that the next cut builds on
   */
  public static void run(Archive archive, long oldestMillis, List<Part> building)
      throws IOException {
    var cuts = archive.cuts();
    if (cuts.isEmpty() || archive.isSealed()) return;
    var wanted = archive.wantedAfter(oldestMillis - WANTED_MILLIS);
    long fromMillis = Math.min(oldestMillis, wanted.isEmpty() ? oldestMillis : wanted.getFirst());
    var kept = cuts.stream().filter(time -> time >= Math.min(fromMillis, cuts.getLast())).toList();
    var parts = new ArrayList<>(building);
    for (long time : kept.subList(0, Math.min(kept.size(), WITNESSES)))
      parts.addAll(archive.cut(time).parts());
    var needed =
        parts.stream()
            .flatMap(part -> part.keptRuns().stream())
            .map(Run::folder)
            .collect(Collectors.toSet());
    for (long time : cuts.subList(0, cuts.size() - kept.size()))
      archive.store().delete(archive.path(Archive.nameOfCut(time)));
    for (long time : archive.cutsWithPurges()) {
      if (time < kept.getFirst()) archive.store().delete(archive.path(Archive.nameOfPurges(time)));
    }
    String oldest = Archive.digits(kept.getFirst());
    for (var run : archive.store().list(archive.path(Archive.DATA))) {
      String folder = Archive.DATA + "/" + run;
      if (run.compareTo(oldest) < 0 && !needed.contains(folder))
        archive.store().deleteFolder(archive.path(folder));
    }
  }
}
