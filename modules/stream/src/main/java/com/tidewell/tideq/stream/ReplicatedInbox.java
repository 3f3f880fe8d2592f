package com.tidewell.tideq.stream;

import com.tidewell.tideq.raft.Replica;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes to a stream's {@link Inbox} through its log, and reads this replica's. */
record ReplicatedInbox(StreamContext context, ReplicatedStream stream) implements Inbox {
  @Override
  public void append(
      Channel channel,
      long losses,
      long fences,
      List<Stream.Numbered> messages,
      long deadlineMillis,
      Consumer<List<StreamOutcome>> done) {
    stream.submitNumbered(
        channel.subject(),
        messages,
        (each, content) ->
            new Command.AppendToInbox(
                channel, losses, fences, each.number(), false, each.memo(), content),
        deadlineMillis,
        done);
  }

  @Override
  public void appendInOrder(
      Channel channel,
      List<Stream.Numbered> messages,
      long deadlineMillis,
      Consumer<List<StreamOutcome>> done) {
    stream.submitNumbered(
        channel.subject(),
        messages,
        (each, content) ->
            new Command.AppendToInbox(
                channel, 0, ANY_FENCES, each.number(), true, each.memo(), content),
        deadlineMillis,
        done);
  }

  @Override
  public void fence(Consumer<StreamOutcome> done) {
    stream.submit(new Command.FenceInbox(), Replica.NO_DEADLINE, done);
  }

  @Override
  public long fences() {
    return context.state().inbox().fences();
  }

  @Override
  public boolean listsUnnoted() {
    return context.state().unnoted().areListed();
  }

  @Override
  public List<Arrival> unnotedAfter(long index) {
    return context.state().unnoted().after(index);
  }

  @Override
  public void clearUnnoted(long throughIndex, Consumer<StreamOutcome> done) {
    stream.submit(new Command.ClearUnnoted(throughIndex), Replica.NO_DEADLINE, done);
  }

  @Override
  public @Nullable Row find(Channel channel, long number) {
    return context.state().inbox().find(channel, number);
  }

  @Override
  public boolean isForgotten(Channel channel, long losses, long number) {
    return context.state().inbox().isForgotten(channel, losses, number, null);
  }

  @Override
  public List<Row> rowsAfter(Channel channel, long number, int max) {
    return context.state().inbox().after(channel, number, max);
  }

  @Override
  public void forget(
      Channel channel, long losses, long first, long last, Consumer<StreamOutcome> done) {
    stream.submit(new Command.Forget(channel, losses, first, last), Replica.NO_DEADLINE, done);
  }
}
