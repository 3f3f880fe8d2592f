package com.tidewell.tideq.backup.archive;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads a chain's lists of purges, from its newest cut backwards. A manifest names the latest list,
 * and each list the one before, so one that is missing is not taken for a cut with no purges. It
 * blocks.
 */
public final class PurgeLists {
  /**
   * The purges since the cut before.
   *
   * @param faults why some of them may not be among those notes
   */
  public record Listed(List<PurgeNote> notes, List<String> faults) {}

  private final Archive archive;
  private final List<Long> cuts;
  private final Set<Long> present;

  /** The time of the next list that must be there, or -1 if nothing names one. */
  private long dueMillis = -1;

  /** Those are the times of the chain's cuts, oldest first. */
  public PurgeLists(Archive archive, List<Long> cuts) throws IOException {
    this.archive = archive;
    this.cuts = cuts;
    present = new HashSet<>(archive.cutsWithPurges());
  }

  /** Every list that is missing or damaged. */
  public static List<String> faultsIn(Archive archive) throws IOException {
    var cuts = archive.cuts();
    var lists = new PurgeLists(archive, cuts);
    var faults = new ArrayList<String>();
    for (int i = cuts.size() - 1; i >= 0; i--) {
      var found = lists.of(i).faults;
      // It may have expired meanwhile.
      if (!found.isEmpty() && archive.cuts().contains(cuts.get(i))) faults.addAll(found);
    }
    return faults;
  }

  /** Ask for each cut in turn, beginning with the last. */
  public Listed of(int index) throws IOException {
    long timeMillis = cuts.get(index);
    var faults = new ArrayList<String>();
    List<PurgeNote> notes = List.of();
    if (index == cuts.size() - 1) dueMillis = linkIn(timeMillis, true);
    if (dueMillis == timeMillis || present.contains(timeMillis)) {
      long namedMillis = dueMillis < timeMillis ? dueMillis : -1;
      try {
        var in = new Decoder(archive.read(Archive.nameOfPurges(timeMillis)));
        notes = in.list(PurgeNote::decode);
        dueMillis = Math.max(namedMillis, in.remaining() > 0 ? in.signed() : -1);
      } catch (BadObjectException e) {
        faults.add(Errands.explain(e));
        dueMillis = Math.max(namedMillis, linkIn(timeMillis, false));
      }
    }
    if (index > 0 && dueMillis > cuts.get(index - 1)) {
      faults.add(archive.path(Archive.nameOfCut(dueMillis)) + " is missing");
      dueMillis = linkIn(cuts.get(index - 1), true);
    }
    return new Listed(notes, faults);
  }

  private long linkIn(long cutMillis, boolean countsItsOwn) throws IOException {
    try {
      var cut = archive.cut(cutMillis);
      return countsItsOwn ? cut.listedMillis() : cut.listedBeforeMillis();
    } catch (BadObjectException _) {
      return -1;
    }
  }
}
