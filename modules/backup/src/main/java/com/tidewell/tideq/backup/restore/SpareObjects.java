package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.BadObjectException;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.raft.Terms;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects that may have the bodies which a part lacks: its own repack's, those of earlier
 * cuts from the latest back, and the newest cut's. It blocks, and one thread at a time may use it.
 */
final class SpareObjects {
  private final Archive archive;
  private final long cutMillis;
  private final Part part;
  private final Set<String> seen;
  private @Nullable ArrayDeque<Long> cuts;

  SpareObjects(Archive archive, long cutMillis, Part part) {
    this.archive = archive;
    this.cutMillis = cutMillis;
    this.part = part;
    seen = new HashSet<>(Run.namesOf(part.bodies()));
  }

  /** The names that one more cut adds. None once no cut is left. */
  List<String> next() throws IOException {
    if (cuts == null) {
      var all = archive.cuts();
      cuts = new ArrayDeque<>(all.reversed().stream().filter(time -> time <= cutMillis).toList());
      if (!all.isEmpty() && all.getLast() > cutMillis) cuts.add(all.getLast());
    }
    while (!cuts.isEmpty()) {
      var names = namesIn(cuts.remove()).stream().filter(seen::add).toList();
      if (!names.isEmpty()) return names;
    }
    return List.of();
  }

  private List<String> namesIn(long timeMillis) throws IOException {
    try {
      // An accepted loss renumbers messages.
      return archive.cut(timeMillis).parts().stream()
          .filter(other -> other.group() == part.group())
          .filter(other -> Terms.sameEra(other.point().term(), part.point().term()))
          .flatMap(other -> Run.namesOf(other.keptBodies()).stream())
          .toList();
    } catch (BadObjectException _) {
      return List.of();
    }
  }
}
