package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.simulator.world.World;
import java.util.HashMap;
import java.util.List;

/**
 * Two queues on one shard, which get a call or two between cuts and are otherwise left alone. The
 * main workload never rests for that long, so under it nearly every row that holds a new message
 * changes again before the next cut. All calls are for a healthy cluster.
 */
public final class QuietShard {
  public static final long ACCOUNT = Wire.ACCOUNT;

  /** With the largest objects, so many make a shard's runs mostly dead once they are purged. */
  private static final int BACKLOG = 40;

  private static final int BACKLOG_BODY_BYTES = 8_000;

  private final World world;
  private final Wire wire;
  private final String bulky;
  private final String quiet;
  private final int shard;
  private long lastKey;

  public QuietShard(World world) {
    this.world = world;
    wire = new Wire(world);
    var tenant = new Tenant(new Client(world, world.dice, wire, new History(world)));
    var byShard = new HashMap<Integer, String>();
    String name;
    String neighbour;
    int found;
    do {
      name = "quiet-" + byShard.size();
      found = tenant.create(name, Tenant.rules(false, null)).shard();
      neighbour = byShard.put(found, name);
    } while (neighbour == null);
    bulky = neighbour;
    quiet = name;
    shard = found;
  }

  public int shard() {
    return shard;
  }

  public String quietQueue() {
    return quiet;
  }

  /** Leaves messages in the quiet queue, and a backup that has been repacked around them. */
  public void play(Runnable awaitCut) {
    fill();
    awaitCut.run();
    if (world.dice.oneIn(2)) sendQuietly();
    purge();
    for (int cuts = world.dice.between(3, 5); cuts > 0; cuts--) {
      if (!world.dice.oneIn(3)) sendQuietly();
      awaitCut.run();
      if (world.dice.oneIn(2)) awaitCut.run();
    }
  }

  public void fill() {
    fill(BACKLOG, Bytes.wrap(new byte[BACKLOG_BODY_BYTES]));
  }

  public void fill(int count, Bytes body) {
    for (int i = 0; i < count; i++) {
      var message = new Call.Outgoing(Letter.newDedupKey(world.dice), 0, 0, body);
      var _ = wire.insist(bulky, new Call.Send(List.of(message)));
    }
  }

  public void purge() {
    var _ = wire.insist(bulky, new Call.Purge(Letter.newDedupKey(world.dice)));
  }

  public void sendQuietly() {
    var _ = wire.insist(quiet, Letter.plain(++lastKey, world.dice).alone());
  }

  public void empty() {
    var _ = wire.insist(quiet, new Call.Purge(Letter.newDedupKey(world.dice)));
  }
}
