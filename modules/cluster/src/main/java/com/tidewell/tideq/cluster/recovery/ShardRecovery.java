package com.tidewell.tideq.cluster.recovery;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.legacy.FormerSalvage;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.recovery.Reconciler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs on every replica of a shard, and begins a pass whenever its leader needs one. */
public final class ShardRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRecovery.class);
  private static final long IDLE_MILLIS = 1_000;

  private final int shard;
  private final Loop loop;
  private final Engine engine;
  private final Catalog catalog;
  private final QueueIndex index;
  private final FormerSalvage formerSalvage;

  private boolean closed;

  public ShardRecovery(int shard, Loop loop, Engine engine, Catalog catalog, QueueIndex index) {
    this.shard = shard;
    this.loop = loop;
    this.engine = engine;
    this.catalog = catalog;
    this.index = index;
    formerSalvage =
        new FormerSalvage(
            shard,
            loop,
            engine.oldWork(),
            catalog,
            index,
            (subject, done) -> CatalogSettings.drop(engine, subject, done));
  }

  public void start() {
    loop.onNextBeat(IDLE_MILLIS, this::look);
  }

  public void close() {
    closed = true;
  }

  private void look() {
    if (closed) return;
    var pass = engine.reconciler();
    if (pass != null) syncAndRun(pass);
    else if (formerSalvage.isDue()) formerSalvage.round(this::look);
    else idle();
  }

  private void idle() {
    engine.oldWork().survey();
    start();
  }

  /** The catalog has every change of a queue that the lost replicas acknowledged. */
  private void syncAndRun(Reconciler pass) {
    Job<Boolean> sync = Job.detached(loop);
    sync.whenOver(this::start);
    catalog.sync(
        sync,
        () -> {
          sync.whenOver(() -> run(pass));
          sync.succeed(true);
        });
  }

  private void run(Reconciler pass) {
    long startMillis = loop.nowMillis();
    pass.run(
        new CatalogSettings(shard, engine, catalog, index),
        recovered -> {
          if (recovered)
            LOG.info("Shard {} has recovered in {} ms", shard, loop.nowMillis() - startMillis);
          start();
        });
  }
}
