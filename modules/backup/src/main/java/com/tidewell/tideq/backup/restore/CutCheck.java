package com.tidewell.tideq.backup.restore;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.BadObjectException;
import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.archive.Manifest;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.PurgeLists;
import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.stream.BodyChecklist;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongConsumer;

/** A restore that writes nothing. Its calls block. */
public record CutCheck(Archive archive, Manifest manifest, Errands errands, LongConsumer progress) {
  public CutCheck(Cut cut, Errands errands, LongConsumer progress) {
    this(cut.archive(), cut.manifest(), errands, progress);
  }

  private record Checker(Part part, BodyChecklist checklist, Executor home)
      implements CutReader.Sink {
    @Override
    public void whenReady(Runnable task) {
      home.execute(task);
    }

    @Override
    public void rows(Bytes object) {
      if (part.isOfStream()) Records.readRows(object, checklist::list);
    }

    @Override
    public void bodies(Bytes object) {
      Records.readBodies(object, checklist::offer);
    }

    @Override
    public void findLacking(BodyChecklist.Visitor visitor, Runnable done) {
      checklist.forEachLacking(visitor);
      done.run();
    }

    @Override
    public void finish(boolean lacksBodies, Runnable done) {
      done.run();
    }
  }

  /** What a restore of those parts would find. */
  public Findings ofParts(List<Part> parts) throws IOException {
    var tasks = new LinkedBlockingQueue<Runnable>();
    var outcome =
        new CutReader(archive, manifest.timeMillis(), tasks::add, errands, progress)
            .start(parts, part -> new Checker(part, new BodyChecklist(), tasks::add));
    while (!outcome.isDone()) Uninterruptibles.takeUninterruptibly(tasks).run();
    if (outcome.isCompletedExceptionally())
      throw new IOException(outcome.exceptionNow().getMessage(), outcome.exceptionNow());
    return outcome.resultNow();
  }

  /** Also reads the repacks that later cuts will rest on, and the chain's lists of purges. */
  public Findings ofAll() throws IOException {
    var findings = ofParts(manifest.parts());
    for (var part : manifest.parts()) {
      if (part.repack() == null) continue;
      for (var name : Run.namesOf(part.repack().runs())) look(findings, () -> archive.read(name));
    }
    PurgeLists.faultsIn(archive).forEach(findings::fault);
    return findings;
  }

  private static void look(Findings findings, Errands.Call<?> read) throws IOException {
    try {
      var _ = read.run();
    } catch (BadObjectException e) {
      findings.fault(Errands.explain(e));
    }
  }
}
