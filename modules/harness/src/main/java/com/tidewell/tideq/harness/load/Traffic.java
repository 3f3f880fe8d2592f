package com.tidewell.tideq.harness.load;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Runs jobs, each on its own virtual thread. A job that throws fails the run. */
public final class Traffic implements Executor {
  /** Something that a client does with a queue, beginning at the node named. */
  public interface Job {
    void run(TestQueue queue, int node);
  }

  /** Jobs that start at a steady rate, whether or not the earlier ones have finished. */
  public static final class Flow {
    private final LongAdder started = new LongAdder();
    private volatile boolean stopped;

    public long started() {
      return started.sum();
    }

    /** Starts no more jobs. Those under way go on. */
    public void stop() {
      stopped = true;
    }
  }

  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
  private final List<Flow> flows = new CopyOnWriteArrayList<>();
  private final List<Integer> nodes;
  private final Report report;
  private volatile boolean abandoned;

  Traffic(List<Integer> nodes, Report report) {
    this.nodes = nodes;
    this.report = report;
  }

  /** Starts a flow with room for two seconds' jobs to be under way. */
  public Flow start(double perSecond, List<TestQueue> queues, Job job) {
    return start(perSecond, (int) (perSecond * 2), queues, job);
  }

  /**
   * Starts jobs on random queues and nodes. Each pair of queue and node has its own share of the
   * room, so that a hung node or shard cannot stop the calls to the others.
   */
  public Flow start(double perSecond, int mostUnderWay, List<TestQueue> queues, Job job) {
    int pairs = queues.size() * nodes.size();
    int share = Math.max(1, mostUnderWay / pairs);
    List<Semaphore> room = Stream.generate(() -> new Semaphore(share)).limit(pairs).toList();
    var flow = new Flow();
    flows.add(flow);
    execute(() -> {
      long start = report.nowNanos();
      for (long due = 0; !flow.stopped; due++) {
        while (due > report.secondsSince(start) * perSecond && !flow.stopped) {
          Wait.millis(1);
        }
        int pair = ThreadLocalRandom.current().nextInt(pairs);
        if (room.get(pair).tryAcquire()) {
          flow.started.increment();
          TestQueue queue = queues.get(pair / nodes.size());
          execute(() -> {
            job.run(queue, nodes.get(pair % nodes.size()));
            room.get(pair).release();
          });
        }
      }
    });
    return flow;
  }

  /** Starts a flow of one job at a time, each as soon as the last has ended. */
  void loop(Runnable job) {
    var flow = new Flow();
    flows.add(flow);
    execute(() -> {
      while (!flow.stopped) {
        job.run();
      }
    });
  }

  /** Does the task for each number below {@code times}, so many at once, and waits for them all. */
  public void repeat(long times, int atOnce, LongConsumer task) {
    var next = new AtomicLong();
    List<Thread> workers = new ArrayList<>();
    while (workers.size() < Math.min(times, atOnce)) {
      workers.add(
          spawn(() -> {
            for (long i; !abandoned && (i = next.getAndIncrement()) < times; ) {
              task.accept(i);
            }
          }));
    }
    workers.forEach(Wait::toEnd);
  }

  @Override
  public void execute(Runnable job) {
    spawn(job);
  }

  private Thread spawn(Runnable job) {
    Thread thread = Thread.ofVirtual().unstarted(() -> guard(job));
    threads.add(thread);
    thread.start();
    return thread;
  }

  private void guard(Runnable job) {
    try {
      if (!abandoned) {
        job.run();
      }
    } catch (CancellationException _) {
      // The run has already failed, and has said why.
    } catch (RuntimeException e) {
      report.fail(e);
    } finally {
      threads.remove(Thread.currentThread());
    }
  }

  /** Stops every flow, and waits for the jobs under way. */
  public void stop() {
    flows.forEach(Flow::stop);
    flows.clear();
    while (!threads.isEmpty()) {
      threads.forEach(Uninterruptibles::joinUninterruptibly);
    }
  }

  /** As {@link #stop}, but jobs give up once their current call has been recorded. */
  void abandon() {
    abandoned = true;
    threads.forEach(Thread::interrupt);
    stop();
  }
}
