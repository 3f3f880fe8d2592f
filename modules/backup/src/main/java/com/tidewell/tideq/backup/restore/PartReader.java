package com.tidewell.tideq.backup.restore;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.stream.BodyPosition;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a part's rows, its bodies, and from other cuts whichever bodies are still lacking. */
final class PartReader {
  private final CutReader reader;
  private final Part part;
  private final CutReader.Sink sink;
  private final Runnable done;
  private final Set<BodyPosition> lost;
  private @Nullable SpareObjects spares;
  private boolean lacksRows;

  PartReader(CutReader reader, Part part, CutReader.Sink sink, Runnable done) {
    this.reader = reader;
    this.part = part;
    this.sink = sink;
    this.done = done;
    lost = part.lost().stream().map(BodyPosition::of).collect(Collectors.toSet());
  }

  void start() {
    feed(
        Run.namesOf(part.rows()),
        object -> {
          lacksRows |= object.isEmpty();
          take(object, sink::rows);
        },
        () -> feed(Run.namesOf(part.bodies()), object -> take(object, sink::bodies), this::judge));
  }

  private void take(Optional<Bytes> object, Consumer<Bytes> taker) {
    object.ifPresent(content -> reader.progress.accept(content.length()));
    if (!lacksRows) object.ifPresent(taker);
  }

  private void judge() {
    if (lacksRows) {
      reader.findings.lackRows();
      done.run();
    } else if (!part.isOfStream()) {
      sink.finish(/* lacksBodies= */ false, done);
    } else {
      var lacking = TreeMultiset.<Long>create();
      sink.findLacking(
          (subject, sequence) -> {
            if (!lost.contains(new BodyPosition(subject, sequence))) lacking.add(subject);
          },
          () -> {
            if (lacking.isEmpty()) sink.finish(/* lacksBodies= */ false, done);
            else lookElsewhere(lacking);
          });
    }
  }

  private void lookElsewhere(Multiset<Long> lacking) {
    if (spares == null) {
      reader.findings.fault(
          "the cut's own objects lack %d of the bodies of %s"
              .formatted(lacking.size(), Groups.describe(Groups.shardOf(part.group()))));
      spares = new SpareObjects(reader.archive, reader.cutMillis, part);
    }
    reader.ask(
        spares::next,
        names -> {
          if (names.isEmpty()) {
            reader.findings.lack(lacking);
            sink.finish(/* lacksBodies= */ true, done);
          } else {
            feed(names, object -> object.ifPresent(sink::bodies), this::judge);
          }
        });
  }

  private void feed(List<String> names, Consumer<Optional<Bytes>> taker, Runnable then) {
    new ObjectFeed(reader, names, sink, taker, then).pump();
  }
}
