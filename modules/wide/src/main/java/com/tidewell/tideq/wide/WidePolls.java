package com.tidewell.tideq.wide;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.base.Loop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where one loop's long polls on wide queues wait. A poll parked at every part would claim messages
 * at several. So the polls wait here, and share one {@linkplain Call.Receive#watch watch} on each
 * part, which claims nothing. When a watch is answered, one poll gets a turn at that part.
 */
public final class WidePolls {
  private static final int WATCH_MILLIS = 20_000;

  /** What a router charges for a call with no payload. */
  private static final long WATCH_BYTES = 512;

  /** Watches outlast the last poll by this much, since its worker is likely to be back at once. */
  private static final long LINGER_MILLIS = 100;

  /** So that a burst wakes ever more polls, until one of them finds the part empty. */
  private static final int TURNS_AFTER_SUCCESS = 2;

  /** A poll's turn to ask a part that may have messages. Nobody watches it until the turn ends. */
  public record Turn(Part part, Consumer<Boolean> ending) {
    /** Call it once, and also if the part was never asked. */
    public void end(boolean foundEmpty) {
      ending.accept(foundEmpty);
    }
  }

  /** The memory that a tenant's watches take from the router. */
  public interface Allowance {
    /** Returns false, and takes nothing, if that is past the tenant's share. */
    boolean tryPark(long account, long bytes);

    void unpark(long account, long bytes);
  }

  private record Route(Part firstPart, long version) {
    static Route of(Queue queue) {
      return new Route(queue.parts().getFirst(), queue.version());
    }
  }

  private static final class Poll {
    final CompletableFuture<Optional<Turn>> turn = new CompletableFuture<>();
  }

  private final Loop loop;
  private final Queues via;
  private final Allowance allowance;
  private final Map<Route, Room> rooms = new HashMap<>();

  public WidePolls(Loop loop, Queues via, Allowance allowance) {
    this.allowance = allowance;
    this.loop = loop;
    this.via = via;
  }

  /**
   * Gives a turn, or none once the wait is over. Cancel the future to leave. It fails if the
   * queue's owner may have no more watches.
   */
  public CompletableFuture<Optional<Turn>> await(Queue queue, long waitMillis) {
    var route = Route.of(queue);
    if (!rooms.containsKey(route) && !allowance.tryPark(queue.account(), bytesFor(queue)))
      return CompletableFuture.failedFuture(new RefusedException(Refusal.OVERLOADED, false));
    return rooms.computeIfAbsent(route, _ -> new Room(route, queue)).enter(waitMillis);
  }

  private static long bytesFor(Queue queue) {
    return WATCH_BYTES * queue.parts().size();
  }

  /** How many polls wait here for a turn at this queue. */
  public int waiting(Queue queue) {
    var room = rooms.get(Route.of(queue));
    return room == null ? 0 : room.polls.size();
  }

  private final class Room {
    private final Route route;
    private final Queue queue;
    private final List<Lookout> lookouts;

    /** The longest waiting first. */
    private final LinkedHashSet<Poll> polls = new LinkedHashSet<>();

    private Loop.Timer closing = () -> {};

    Room(Route route, Queue queue) {
      this.route = route;
      this.queue = queue;
      lookouts = queue.parts().stream().map(part -> new Lookout(this, part)).toList();
    }

    CompletableFuture<Optional<Turn>> enter(long waitMillis) {
      var poll = new Poll();
      var timer = loop.schedule(waitMillis, () -> poll.turn.complete(Optional.empty()));
      var _ =
          poll.turn.whenComplete((_, _) -> {
            timer.cancel();
            leave(poll);
          });
      closing.cancel();
      polls.add(poll);
      lookouts.forEach(Lookout::watch);
      return poll.turn;
    }

    private void leave(Poll poll) {
      if (!polls.remove(poll) || !polls.isEmpty()) return;
      closing =
          loop.schedule(
              LINGER_MILLIS,
              () -> {
                rooms.remove(route);
                allowance.unpark(queue.account(), bytesFor(queue));
                lookouts.forEach(Lookout::stop);
              });
    }
  }

  /** While polls wait, a part is either watched or being asked by some that had waited. */
  private final class Lookout {
    private final Room room;
    private final Part part;
    private @Nullable CompletableFuture<?> watch;
    private int turns;

    Lookout(Room room, Part part) {
      this.room = room;
      this.part = part;
    }

    /** A watch that fails gives a turn too, and so the poll meets the failure itself. */
    void watch() {
      if (watch != null || turns > 0 || room.polls.isEmpty()) return;
      var begun = via.call(room.queue, part, Call.Receive.watch(WATCH_MILLIS));
      watch = begun;
      var _ =
          begun.whenComplete((_, _) -> {
            watch = null;
            giveTurn();
          });
    }

    void stop() {
      if (watch != null) watch.cancel(false);
    }

    /** In a task of its own, since turns that fail at once would otherwise nest without end. */
    private void giveTurn() {
      turns++;
      loop.execute(() -> {
        if (room.polls.isEmpty()) {
          turns--;
        } else {
          var poll = room.polls.getFirst();
          room.leave(poll);
          poll.turn.complete(Optional.of(new Turn(part, this::endTurn)));
        }
      });
    }

    private void endTurn(boolean foundEmpty) {
      turns--;
      for (int i = 0; !foundEmpty && i < TURNS_AFTER_SUCCESS; i++) giveTurn();
      watch();
    }
  }
}
