package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.move.Standings;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.stream.Inbox.Channel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * The moves and copies whose messages were deleted or purged here before a loss took their arrivals
 * from the stream. They count as taken. A leader reads them from the {@link ArrivalNotes}, and
 * keeps at most two bytes for each.
 */
public final class EndedArrivals {
  private static final int MESSAGES_PER_TURN = 1024;
  private static final Comparator<Channel> IN_THE_INBOX =
      Comparator.comparingInt(Channel::group)
          .thenComparingLong(Channel::source)
          .thenComparingLong(Channel::subject);

  private final Shard shard;
  private final Stores stores;
  private final NavigableMap<Channel, SequenceSet> moves = new TreeMap<>(IN_THE_INBOX);
  private final NavigableMap<Channel, SequenceSet> copies = new TreeMap<>(IN_THE_INBOX);
  private int spacesUnread;

  EndedArrivals(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
  }

  void startReading(BooleanSupplier isOver) {
    spacesUnread = 2;
    stores.loop().execute(() -> read(Spaces.MOVES_TAKEN, 0, moves, isOver));
    stores.loop().execute(() -> read(Spaces.COPIES_TAKEN, 0, copies, isOver));
  }

  /** Until then the other answers say too little. */
  public boolean areRead() {
    return spacesUnread == 0;
  }

  public boolean include(Channel channel, long number) {
    var numbers = moves.containsKey(channel) ? moves.get(channel) : copies.get(channel);
    return numbers != null && numbers.contains(number);
  }

  /** The next moves from that channel's shard, in the order of the inbox. */
  public List<Reply.TakenMove> movesAfter(Channel after, long afterNumber, int max) {
    var found = new ArrayList<Reply.TakenMove>();
    for (var each : moves.tailMap(after).entrySet()) {
      var channel = each.getKey();
      if (channel.group() != after.group() || found.size() == max) break;
      for (long number = each.getValue().next(channel.equals(after) ? afterNumber + 1 : 0);
          number != SequenceSet.NONE && found.size() < max;
          number = each.getValue().next(number + 1))
        found.add(
            new Reply.TakenMove(
                channel.source(),
                channel.subject(),
                number,
                Reply.Arrival.SETTLED,
                0,
                Bytes.EMPTY));
    }
    return found;
  }

  private void read(
      long space, long after, Map<Channel, SequenceSet> into, BooleanSupplier isOver) {
    if (isOver.getAsBoolean()) return;
    long key = after;
    for (int messages = 0; messages < MESSAGES_PER_TURN; ) {
      key = stores.state().keyAfter(space, key);
      if (key >= ArrivalNotes.firstKeyAfterLoss(stores)) {
        spacesUnread--;
        return;
      }
      var note = ArrivalNote.read(stores, space, key);
      add(note, into);
      messages += note.numbers().size();
    }
    long reached = key;
    stores.loop().inBackground(() -> read(space, reached, into, isOver));
  }

  private void add(ArrivalNote note, Map<Channel, SequenceSet> into) {
    var inbox = stores.stream().inbox();
    var channel = note.channel();
    long sequence = note.firstSequence();
    for (long number : note.numbers()) {
      if (!inbox.isForgotten(channel, 0, number)
          && inbox.find(channel, number) == null
          && Standings.hadEnded(shard, note.subject(), sequence))
        into.computeIfAbsent(channel, _ -> new SequenceSet()).add(number);
      sequence++;
    }
  }
}
