package com.tidewell.tideq.simulator.checks;

import com.tidewell.tideq.cluster.hosting.LocalShard;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import com.tidewell.tideq.stream.Stream;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Compares what each replica says of its bodies with its disk, amid the faults. One that lacks none
 * by its own word has a place for every body that its leader holds, and a file at every place.
 */
public final class CopyWatch {
  private static final long LOOK_MILLIS = 250;

  private final World world;
  private final Set<Stream> heard = new HashSet<>();
  private final Map<Integer, Set<Long>> subjectsByShard = new TreeMap<>();
  private long dueMillis;

  public CopyWatch(World world) {
    this.world = world;
  }

  public void start() {
    world.simulation.checkAlways(() -> {
      if (world.simulation.nowMillis() < dueMillis) return;
      dueMillis = world.simulation.nowMillis() + LOOK_MILLIS;
      for (var machine : world.machines()) shards(machine).forEach(local -> look(machine, local));
    });
  }

  private void look(Machine machine, LocalShard local) {
    var subjects = subjectsByShard.computeIfAbsent(local.shard(), _ -> new TreeSet<>());
    if (heard.add(local.stream())) local.stream().listen(new Subjects(subjects));
    if (!local.stream().copies().health().isWhole()) return;
    for (long subject : subjects) {
      local.stream()
          .scan(
              subject,
              0,
              (sequence, _, _, _) -> {
                if (isLacking(machine, local, subject, sequence))
                  throw new AssertionError(
                      "copies: %s passes for a full copy of shard %d, without message %d of subject %d"
                          .formatted(machine, local.shard(), sequence, subject));
                return true;
              });
    }
  }

  private boolean isLacking(Machine machine, LocalShard local, long subject, long sequence) {
    var place = local.stream().copies().locate(subject, sequence);
    // A snapshot skips a body that its leader has released since.
    if (place == null) return leaderHolds(local, subject, sequence);
    boolean isWritten = place.isCold() || place.end() <= machine.boot().storage().syncedAddress();
    return isWritten && machine.disk().size(place.file()) < place.offsetInFile() + place.length();
  }

  private boolean leaderHolds(LocalShard follower, long subject, long sequence) {
    long term = follower.stream().replica().status().term();
    return world.leader(Groups.stream(follower.shard())).stream()
        .flatMap(leader -> shards(leader).stream())
        .filter(local -> local.shard() == follower.shard())
        .map(LocalShard::stream)
        .anyMatch(leading ->
            leading.replica().status().term() >= term
                && !leading.isReleased(subject, sequence)
                && leading.copies().locate(subject, sequence) != null);
  }

  private static List<LocalShard> shards(Machine machine) {
    return machine.boot().isListening() ? machine.boot().node().shards() : List.of();
  }

  private record Subjects(Set<Long> seen) implements Stream.Listener {
    @Override
    public void appended(long subject, long sequence, long timeMillis, long tag, int bodyBytes) {
      seen.add(subject);
    }

    @Override
    public void reloaded() {}
  }
}
