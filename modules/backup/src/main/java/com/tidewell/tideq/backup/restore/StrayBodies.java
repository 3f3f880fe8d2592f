package com.tidewell.tideq.backup.restore;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.BadObjectException;
import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.base.Bytes;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Seeks a queue's bodies that are not in their place: those that a later upload brought, once they
 * had been repaired, and those that only another cut has. It blocks.
 */
final class StrayBodies {
  /** The bodies of messages up to that one. Any other of those is lost. */
  record Found(NavigableMap<Long, Bytes> bodies, long throughSequence) {}

  private static final int MOST_HINTS = 16;

  private final Stretch messages;
  private final Archive archive;

  /** Objects that had some, since bodies that strayed together mostly lie together. */
  private final SequencedSet<String> hints = new LinkedHashSet<>();

  StrayBodies(Stretch messages) {
    this.messages = messages;
    archive = messages.source().cut().archive();
  }

  /** It gives up the last of them while those that it has found take more than so many bytes. */
  Found find(List<Long> sequences, long mostBytes) throws IOException {
    var search = new Search(sequences, mostBytes);
    search.lookIn(Iterables.concat(List.copyOf(hints), messages.bodies().reversed()));
    var cut = messages.source().cut();
    var spares = new SpareObjects(archive, cut.timeMillis(), messages.stream());
    while (!search.wanted.isEmpty()) {
      var names = spares.next();
      if (names.isEmpty()) {
        // If the whole cut has gone meanwhile, that is no loss of these.
        var _ = cut.read();
        break;
      }
      search.lookIn(names);
    }
    return new Found(search.found, search.throughSequence);
  }

  private final class Search {
    final NavigableSet<Long> wanted;
    final NavigableMap<Long, Bytes> found = new TreeMap<>();
    long throughSequence;
    private long roomBytes;

    Search(List<Long> sequences, long mostBytes) {
      wanted = new TreeSet<>(sequences);
      throughSequence = wanted.last();
      roomBytes = mostBytes;
      for (var lost : messages.stream().lost()) {
        if (lost.subject() == messages.source().subject()) wanted.remove(lost.sequence());
      }
    }

    void lookIn(Iterable<String> names) throws IOException {
      var seen = new HashSet<String>();
      for (var name : names) {
        if (wanted.isEmpty()) return;
        if (!seen.add(name)) continue;
        try {
          Records.readBodies(
              archive.read(name), (subject, sequence, body) -> take(name, subject, sequence, body));
        } catch (BadObjectException _) {
          // Another may have them.
        }
      }
    }

    private void take(String name, long subject, long sequence, Bytes body) {
      if (subject != messages.source().subject()
          || !wanted.contains(sequence)
          || !messages.index().isTrueCopy(sequence, body)) return;
      wanted.remove(sequence);
      found.put(sequence, body.compact());
      hints.addFirst(name);
      if (hints.size() > MOST_HINTS) hints.removeLast();
      for (roomBytes -= body.length(); roomBytes < 0 && found.size() > 1; ) {
        var last = found.pollLastEntry();
        roomBytes += last.getValue().length();
        throughSequence = last.getKey() - 1;
        wanted.tailSet(throughSequence, false).clear();
      }
    }
  }
}
