package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the live messages of one subject to another on the same shard, in order and once each. A
 * step that fails just stops: its job runs out, and the next one goes on from where it was.
 */
final class Survivors {
  private static final Logger LOG = LoggerFactory.getLogger(Survivors.class);
  private static final int PAGE_MESSAGES = 256;
  private static final int PAGE_BYTES = 256 << 10;

  /** After this many jobs, a body that no replica could give is taken for part of the loss. */
  private static final int READ_TRIES = 3;

  private static final class Progress {
    long after;
    int failedReads;
  }

  private final LocalShard local;

  /** By fresh subject. Only a short cut: the stream itself ignores what it has taken before. */
  private final Map<Long, Progress> progress = new HashMap<>();

  private boolean closed;

  Survivors(LocalShard local) {
    this.local = local;
  }

  void close() {
    closed = true;
  }

  void copy(Job<?> job, Queue queue, long from, long to, Runnable done) {
    var configure = new Call.Configure(queue.settings().rules());
    var place = progress.computeIfAbsent(to, _ -> new Progress());
    // The loss may have taken the old subject's configuration, which a listing needs.
    call(
        job,
        from,
        queue.version(),
        configure,
        _ ->
            call(
                job,
                to,
                to,
                configure,
                _ ->
                    copyPage(
                        job,
                        from,
                        to,
                        place,
                        () -> {
                          progress.remove(to);
                          done.run();
                        })));
  }

  void drop(Job<?> job, long subject, Runnable done) {
    call(job, subject, Engine.ANY_VERSION, new Call.Drop(), _ -> done.run());
  }

  private void copyPage(Job<?> job, long from, long to, Progress place, Runnable done) {
    call(
        job,
        from,
        Engine.ANY_VERSION,
        new Call.ListMessages(place.after, PAGE_MESSAGES),
        reply -> {
          if (!(reply instanceof Reply.Listing listing)
              || (listing.messages().isEmpty() && listing.resumeAfter() == 0)) {
            done.run();
            return;
          }
          var page = new ArrayList<Long>();
          long bytes = 0;
          for (var listed : listing.messages()) {
            if (bytes > PAGE_BYTES) break;
            page.add(listed.sequence());
            bytes += listed.payloadBytes();
          }
          Runnable next =
              () -> {
                place.after = page.isEmpty() ? listing.resumeAfter() : page.getLast();
                place.failedReads = 0;
                copyPage(job, from, to, place, done);
              };
          Gather.<Long, Optional<Stream.Numbered>>all(
              page,
              (sequence, read) -> read(from, sequence, read),
              reads ->
                  resume(
                      job,
                      () -> {
                        var messages =
                            reads.stream()
                                .flatMap(Optional::stream)
                                .sorted(Comparator.comparingLong(Stream.Numbered::number))
                                .toList();
                        if (messages.size() < page.size()) {
                          if (++place.failedReads < READ_TRIES) return;
                          LOG.error(
                              "{} bodies of subject {} are on no replica, and are lost",
                              page.size() - messages.size(),
                              from);
                        }
                        append(job, from, to, messages, next);
                      }));
        });
  }

  private void read(long subject, long sequence, Consumer<Optional<Stream.Numbered>> done) {
    var tag = new AtomicLong();
    local.stream()
        .scan(
            subject,
            sequence - 1,
            (_, _, found, _) -> {
              tag.set(found);
              return false;
            });
    local.stream()
        .read(
            subject,
            sequence,
            body ->
                done.accept(
                    Optional.ofNullable(body)
                        .map(bytes ->
                            new Stream.Numbered(sequence, new Stream.Draft(tag.get(), bytes)))));
  }

  private void append(
      Job<?> job, long from, long to, List<Stream.Numbered> messages, Runnable next) {
    if (messages.isEmpty()) {
      next.run();
      return;
    }
    local.stream()
        .appendOnce(
            to,
            from,
            messages,
            Replica.NO_DEADLINE,
            outcomes -> {
              if (outcomes.stream().allMatch(StreamOutcome.Done.class::isInstance))
                resume(job, next);
            });
  }

  /** Goes straight to the engine, since the shard refuses routed calls for a closed subject. */
  private void call(Job<?> job, long subject, long version, Call<?> call, Consumer<Reply> next) {
    if (closed) return;
    var engine = local.engine();
    engine.handle(
        subject,
        version,
        engine.streamMillis() + Job.PATIENCE_MILLIS,
        engine.stateMillis() + Job.PATIENCE_MILLIS,
        new Decoder(call.toBytes()),
        encoded -> {
          var reply = Reply.decode(new Decoder(encoded.toBytes()));
          boolean failed =
              reply instanceof Reply.Retry
                  || (reply instanceof Reply.Refused(var refusal)
                      && refusal != Refusal.STALE_ROUTE);
          if (!failed) resume(job, () -> next.accept(reply));
        });
  }

  private void resume(Job<?> job, Runnable step) {
    job.resume(() -> {
      if (!closed) step.run();
    });
  }
}
