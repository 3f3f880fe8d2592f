package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.api.SavedQueue.Page;
import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.control.BackupDesk;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The queues that tenants are reading from the backup through this node. No call waits for the
 * store: one whose page is not ready gets its own token back. It belongs to the home loop.
 */
public final class QueueReadings implements BackupDesk.QueueSource {
  /** Each has a thread while it reads, and memory of a few objects. A tenant has one at most. */
  public static final int AT_ONCE = 2;

  private static final long WAIT_MILLIS = 3_000;

  /** A reading that nobody has asked for so long gives way to another. */
  private static final long TURN_MILLIS = 2_000;

  private static final long FORGOTTEN_MILLIS = 60_000;
  private static final Logger LOG = LoggerFactory.getLogger(QueueReadings.class);

  private static final class Reading {
    final SavedQueue queue;
    final QueueReader reader;
    Bytes token = Bytes.EMPTY;
    CompletableFuture<Page> page = CompletableFuture.completedFuture(Page.empty(Bytes.EMPTY));
    boolean isTold = true;
    long usedMillis;

    Reading(SavedQueue queue, QueueReader reader) {
      this.queue = queue;
      this.reader = reader;
    }
  }

  private final Loop home;
  private final Errands errands;
  private final Function<SavedQueue, QueueReader> readers;
  private final List<Reading> readings = new ArrayList<>();

  public QueueReadings(Loop home, Errands errands, Function<SavedQueue, QueueReader> readers) {
    this.home = home;
    this.errands = errands;
    this.readers = readers;
  }

  @Override
  public void read(Job<Page> job, SavedQueue queue, Bytes token) {
    home.execute(() -> serve(job, queue, token));
  }

  private void serve(Job<Page> job, SavedQueue queue, Bytes token) {
    Runnable notYet = () -> job.resume(() -> job.succeed(Page.empty(token)));
    var reading = readingOf(queue);
    if (reading == null || (!reading.page.isDone() && !reading.token.equals(token))) {
      notYet.run();
      return;
    }
    reading.usedMillis = home.nowMillis();
    if (reading.page.isDone() && (reading.isTold || !reading.token.equals(token)))
      begin(reading, token);
    var timer = home.schedule(WAIT_MILLIS, notYet);
    long dueMillis = home.nowMillis() + WAIT_MILLIS;
    var _ =
        reading.page.whenComplete((page, failure) -> {
          if (home.nowMillis() >= dueMillis) return;
          timer.cancel();
          reading.isTold = true;
          job.resume(() -> {
            if (failure instanceof RuntimeException cause) job.fail(cause);
            else job.succeed(page);
          });
        });
  }

  /** Null if it must wait for its turn. */
  private @Nullable Reading readingOf(SavedQueue queue) {
    for (var reading : readings) {
      if (reading.queue.equals(queue)) return reading;
    }
    readings.removeIf(each -> isIdleFor(each, TURN_MILLIS));
    if (readings.size() == AT_ONCE
        || readings.stream().anyMatch(each -> each.queue.account() == queue.account())) return null;
    var reading = new Reading(queue, readers.apply(queue));
    readings.add(reading);
    forgetLater(reading);
    return reading;
  }

  private void begin(Reading reading, Bytes token) {
    var page = new CompletableFuture<Page>();
    reading.token = token;
    reading.page = page;
    reading.isTold = false;
    errands.<Runnable>run(
        home,
        () -> {
          try {
            var read = reading.reader.read(token);
            return () -> page.complete(read);
          } catch (RejectedException e) {
            return () -> page.completeExceptionally(e);
          }
        },
        outcome -> {
          reading.usedMillis = home.nowMillis();
          outcome.run();
        },
        problem -> {
          // The store's name and its words are not for tenants.
          LOG.warn("A queue cannot be read from the backup: {}", problem);
          page.completeExceptionally(
              new RejectedException(
                  "The backup cannot be read just now. The node's log says why."));
        });
  }

  private void forgetLater(Reading reading) {
    home.schedule(
        FORGOTTEN_MILLIS,
        () -> {
          if (isIdleFor(reading, FORGOTTEN_MILLIS)) readings.remove(reading);
          else if (readings.contains(reading)) forgetLater(reading);
        });
  }

  private boolean isIdleFor(Reading reading, long millis) {
    return reading.page.isDone() && home.nowMillis() - reading.usedMillis >= millis;
  }
}
