package com.tidewell.tideq.backup.restore;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.tidewell.tideq.cluster.catalog.CatalogImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What is wrong with a cut, as a {@link CutReader} has found. */
public final class Findings {
  /** From the best to the worst. */
  public enum Verdict {
    WHOLE,
    /** Nothing is lost, as long as the other cuts that have some of its bodies are kept. */
    FLAWED,
    /** It can be restored, but for those messages. */
    LACKS_BODIES,
    LACKS_ROWS
  }

  private final SortedSet<String> faults = new TreeSet<>();
  private final Multiset<Long> lackingBySubject = TreeMultiset.create();
  private boolean lacksRows;

  public Verdict verdict() {
    if (lacksRows) return Verdict.LACKS_ROWS;
    if (!lackingBySubject.isEmpty()) return Verdict.LACKS_BODIES;
    return faults.isEmpty() ? Verdict.WHOLE : Verdict.FLAWED;
  }

  /** Whether a restore may finish, if its operator does or does not accept the loss of bodies. */
  public boolean allowRestore(boolean acceptsLacking) {
    return !lacksRows && (acceptsLacking || lackingBySubject.isEmpty());
  }

  /**
   * One line for each bad object, and for each queue that lacks bodies. The catalog names those.
   */
  public List<String> lines(@Nullable CatalogImage catalog) {
    var lines = new ArrayList<>(faults);
    var names = catalog == null ? Map.<Long, String>of() : namesIn(catalog);
    lackingBySubject.forEachEntry((subject, count) ->
        lines.add(
            "no cut has the bodies of %d of the messages in %s"
                .formatted(count, names.getOrDefault(subject, "subject " + subject))));
    return lines;
  }

  private Map<Long, String> namesIn(CatalogImage catalog) {
    var names = new HashMap<Long, String>();
    var tables = catalog.tables();
    for (var row : tables.queues.sorted().entrySet()) {
      for (var part : row.getValue().queue().parts()) {
        if (!lackingBySubject.contains(part.subject())) continue;
        var tenant = tables.accounts.get(row.getKey().account());
        var owner = tenant == null ? Long.toString(row.getKey().account()) : tenant.name();
        names.put(part.subject(), owner + "/" + row.getKey().name());
      }
    }
    return names;
  }

  void fault(String text) {
    faults.add(text);
  }

  void lack(Multiset<Long> subjects) {
    lackingBySubject.addAll(subjects);
  }

  void lackRows() {
    lacksRows = true;
  }
}
