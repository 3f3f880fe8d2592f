package com.tidewell.tideq.raft.message;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.health.Delays;
import com.tidewell.tideq.raft.log.Lineage;
import com.tidewell.tideq.raft.log.LogClock;
import com.tidewell.tideq.raft.log.SnapshotPoint;
import com.tidewell.tideq.raft.recovery.Newcomer;
import com.tidewell.tideq.raft.recovery.Trust;
import com.tidewell.tideq.raft.replica.Scratch;
import java.util.List;

/**
 * What the replicas of a group say to each other. On the wire: a kind byte, the sender's term, then
 * the fields in the order of the record. {@link Append} and {@link Ack}, which every entry needs,
 * are reused objects instead.
 */
public sealed interface Message extends Encodable {
  long term();

  /** Only the leader of its term sends it. */
  sealed interface FromLeader extends Message
      permits Append, Heartbeat, Commit, TakeOver, Vouch, Refusal, ReadReply, Offer, Owed {}

  /** It means nothing to a replica that does not lead. */
  sealed interface ToLeader extends Message permits Ack, Reject, Submit, ReadRequest {}

  /** A preliminary request asks whether a vote in the next term would be given. */
  record VoteRequest(long term, boolean preliminary, long nonce, long lastIndex, long lastTerm)
      implements Message {}

  record Vote(long term, long nonce, Trust trust) implements Message {}

  /**
   * A replica that has just started asks for a {@link Present}, in whatever term. One that may have
   * led that term also asks for the {@link Tail} after its log.
   */
  record Hail(long term, boolean led, long lastTerm, long lastIndex) implements Message {}

  /**
   * Gives a former leader back entries that it sent in that term, each encoded as an {@code
   * LogEntry}.
   *
   * @param mark that of the sender's {@link Lineage.Reign} of the term; left out if it is 0
   */
  record Tail(long term, long previousIndex, List<Bytes> entries, long mark) implements Message {}

  record Present(long term, long lastTerm, long lastIndex, Trust trust, LogClock.Reading time)
      implements Message {}

  /** Tells a replica that its term is over. */
  record NewerTerm(long term) implements Message {}

  /**
   * The leader's sign of life.
   *
   * @param heldByAll every member holds the log up to here, so nobody needs to keep that part
   * @param roomBytes see {@code Replica.roomBytes}
   */
  record Heartbeat(
      long term,
      long round,
      long commit,
      long heldByAll,
      long timeMillis,
      long roomBytes,
      Trouble trouble,
      List<Newcomer> newcomers)
      implements FromLeader {}

  record Commit(long term, long index) implements FromLeader {}

  /** The hint is the follower's newest entry that might match, or -1 to ask for a snapshot. */
  record Reject(long term, long previousIndex, long hintIndex, long hintTerm) implements ToLeader {}

  /** A follower's word on its fitness to lead. */
  record Vitals(long term, boolean declines, Delays delays) implements Message {}

  record TakeOver(long term) implements FromLeader {}

  /** Ends the suspicion of that incarnation, once it has synced the log up to the index. */
  record Vouch(long term, long incarnation, long index) implements FromLeader {}

  /** The commands are a {@link CommandRun}. */
  record Submit(long term, long session, long firstTicket, long deadlineMillis, Bytes commands)
      implements ToLeader {}

  record Refusal(long term, long firstTicket, Proposal.Failure failure) implements FromLeader {}

  record ReadRequest(long term, long id) implements ToLeader {}

  record ReadReply(long term, long id, long index) implements FromLeader {}

  /**
   * The log cannot bring the follower up to {@code neededIndex}, so it should pull a snapshot. It
   * is urgent if commits wait for a follower to catch up.
   */
  record Offer(long term, long neededIndex, boolean urgent) implements FromLeader {}

  /**
   * What a stream's follower is behind by. From version 9.
   *
   * @param whole whether it needs a snapshot, and the bytes are all that the leader retains
   * @param urgent whether commits wait for it
   */
  record Owed(long term, long bytes, boolean whole, boolean urgent) implements FromLeader {}

  /**
   * The sender has the pages before that key. A leader that does not hold that snapshot answers
   * with the start of another.
   */
  record Pull(long term, long snapshotId, Bytes fromKey) implements Message {}

  /** From the leader, or from an earlier one that has applied an entry of this term. */
  record Chunk(long term, long snapshotId, SnapshotPoint point, PageBatch batch)
      implements Message {}

  /** The sender will need the entries after that index, whoever leads. From version 9. */
  record Awaits(long index) implements Message {
    @Override
    public long term() {
      return 0;
    }
  }

  /** The past of the leader's log, up to what it has applied. It needs version 8. */
  record Ancestry(long term, long appliedIndex, Lineage lineage) implements Message {}

  record DigestRequest(long term, long index) implements Message {}

  /** The hash is empty while it is being computed. */
  record Digest(long term, long index, Bytes hash) implements Message {}

  @Override
  default void encode(Encoder out) {
    switch (this) {
      case VoteRequest m ->
          begin(out, 1).bool(m.preliminary).fixed64(m.nonce).number(m.lastIndex).number(m.lastTerm);
      case Vote m -> begin(out, 2).fixed64(m.nonce).choice(m.trust);
      case NewerTerm _ -> begin(out, 3);
      case Heartbeat m ->
          begin(out, 4)
              .number(m.round)
              .number(m.commit)
              .number(m.heldByAll)
              .number(m.timeMillis)
              .number(m.roomBytes)
              .choice(m.trouble)
              .list(m.newcomers);
      case Append _, Ack _ -> throw Invariant.broken("it encodes itself");
      case Commit m -> begin(out, 6).number(m.index);
      case Reject m -> begin(out, 8).number(m.previousIndex).signed(m.hintIndex).number(m.hintTerm);
      case TakeOver _ -> begin(out, 9);
      case Vouch m -> begin(out, 10).fixed64(m.incarnation).number(m.index);
      case Submit m ->
          begin(out, 11)
              .fixed64(m.session)
              .fixed64(m.firstTicket)
              .number(m.deadlineMillis)
              .bytes(m.commands);
      case Refusal m -> begin(out, 12).fixed64(m.firstTicket).choice(m.failure);
      case ReadRequest m -> begin(out, 13).fixed64(m.id);
      case ReadReply m -> begin(out, 14).fixed64(m.id).number(m.index);
      case Offer m -> begin(out, 15).number(m.neededIndex).bool(m.urgent);
      case Owed m -> begin(out, 25).number(m.bytes).bool(m.whole).bool(m.urgent);
      case Pull m -> begin(out, 16).fixed64(m.snapshotId).bytes(m.fromKey);
      case Chunk m -> begin(out, 17).fixed64(m.snapshotId).value(m.point).value(m.batch);
      case Awaits m -> begin(out, 26).number(m.index);
      case DigestRequest m -> begin(out, 18).number(m.index);
      case Digest m -> begin(out, 19).number(m.index).bytes(m.hash);
      case Vitals m -> begin(out, 20).bool(m.declines).value(m.delays);
      case Hail m -> begin(out, 21).bool(m.led).number(m.lastTerm).number(m.lastIndex);
      case Tail m -> {
        begin(out, 23).number(m.previousIndex).list(m.entries, Encoder::bytes);
        if (m.mark != 0) out.fixed64(m.mark);
      }
      case Ancestry m -> begin(out, 24).number(m.appliedIndex).value(m.lineage);
      case Present m ->
          begin(out, 22).number(m.lastTerm).number(m.lastIndex).choice(m.trust).value(m.time);
    }
  }

  /** The result may be one of the reused objects, and then lasts until the next call. */
  static Message decode(Decoder in, Scratch scratch) {
    int kind = in.u8();
    long term = in.number();
    return switch (kind) {
      case 1 -> new VoteRequest(term, in.bool(), in.fixed64(), in.number(), in.number());
      case 2 -> new Vote(term, in.fixed64(), Trust.decode(in));
      case 3 -> new NewerTerm(term);
      case 4 ->
          new Heartbeat(
              term,
              in.number(),
              in.number(),
              in.number(),
              in.number(),
              in.number(),
              in.choice(Trouble.ALL),
              in.list(Newcomer::decode));
      case Append.KIND -> scratch.appendIn.read(term, in);
      case 6 -> new Commit(term, in.number());
      case Ack.KIND -> scratch.ackIn.read(term, in);
      case 8 -> new Reject(term, in.number(), in.signed(), in.number());
      case 9 -> new TakeOver(term);
      case 10 -> new Vouch(term, in.fixed64(), in.number());
      case 11 ->
          new Submit(
              term, in.fixed64(), in.fixed64(), in.number(), CommandRun.requireWhole(in.bytes()));
      case 12 -> new Refusal(term, in.fixed64(), in.choice(Proposal.Failure.values()));
      case 13 -> new ReadRequest(term, in.fixed64());
      case 14 -> new ReadReply(term, in.fixed64(), in.number());
      case 15 -> new Offer(term, in.number(), in.bool());
      case 16 -> new Pull(term, in.fixed64(), in.bytes());
      case 17 -> new Chunk(term, in.fixed64(), SnapshotPoint.decode(in), PageBatch.decode(in));
      case 18 -> new DigestRequest(term, in.number());
      case 19 -> new Digest(term, in.number(), in.bytes());
      case 20 -> new Vitals(term, in.bool(), Delays.decode(in));
      case 21 -> new Hail(term, in.bool(), in.number(), in.number());
      case 23 ->
          new Tail(
              term, in.number(), in.list(Decoder::bytes), in.remaining() > 0 ? in.fixed64() : 0);
      case 22 ->
          new Present(
              term, in.number(), in.number(), Trust.decode(in), LogClock.Reading.decode(in));
      case 24 -> new Ancestry(term, in.number(), Lineage.decode(in));
      case 25 -> new Owed(term, in.number(), in.bool(), in.bool());
      case 26 -> new Awaits(in.number());
      default -> throw new MalformedException("unknown Raft message " + kind);
    };
  }

  private Encoder begin(Encoder out, int kind) {
    return out.u8(kind).number(term());
  }
}
