package com.tidewell.tideq.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.api.metrics.Period;
import com.tidewell.tideq.api.metrics.Sample;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.api.retry.TaskRequest;
import com.tidewell.tideq.api.topic.Backlog;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class CodecTest {
  private static final Bytes BODY = Bytes.utf8("invoice 881");
  private static final Part PART = new Part(31, 1L << 40);
  private static final DedupKey KEY = new DedupKey(-1, Long.MIN_VALUE, 1_800_000_000);
  private static final Receipt RECEIPT = new Receipt(5, 1L << 33);

  static List<Call<?>> calls() {
    return List.<Call<?>>of(
        new Call.Send(List.of(new Call.Outgoing(KEY, 900, -4096, BODY))),
        new Call.Receive(10, 43_200, 20_000, -7, true),
        new Call.Receive(1, 0, 0, 7, false).to(new Recipient(5, Bytes.utf8("key1key2"), true)),
        new Call.Delete(List.of(RECEIPT)),
        new Call.ChangeVisibility(List.of(new Call.Change(RECEIPT, 30))),
        new Call.Count(),
        new Call.ListMessages(3, 1000),
        new Call.Get(4),
        new Call.FindDeadLetter(5, 6),
        new Call.Search(1, 2, 3, BODY),
        new Call.Remove(1, 2, false, null),
        new Call.Remove(1, 2, true, PART),
        new Call.Purge(KEY),
        new Call.Check(),
        new Call.FindSends(List.of(KEY)),
        new Call.FindPurge(KEY),
        new Call.Purge(KEY, new DedupKey(3, 4, 5), false),
        new Call.FindPurge(KEY, new DedupKey(3, 4, 5)),
        new Call.FindClaim(-7, 2),
        new Call.Crowded(-1),
        new Call.ReadFigures(List.of(new Call.Identified(1, -2))),
        new Call.ReadHistory(),
        new Call.FindArrivals(4),
        new Call.Move(
            new Owner(5, 7, "orders"),
            PART,
            1,
            Long.MAX_VALUE,
            List.of(new Call.Moved(8, -7, BODY, Bytes.utf8("memo")))),
        new Call.FindMoves(PART, 1, List.of(new Call.Sought(2, 3))),
        new Call.ListMoves(1, Call.ListMoves.Which.GAPS, 2, 3, 4),
        new Call.CheckLevel(),
        new Call.ConfirmMoves(3, new Part(1, 4), List.of(5L, 1L << 60)),
        new Call.RepeatMoves(1, 2),
        new Call.ListOwed(1, 2),
        new Call.ListTails(1),
        new Call.ReadKeys(1L << 40, 7),
        new Call.ConfirmKeys(),
        new Call.FindMoveFloor(),
        new Call.ListBacklogs(),
        new Call.Configure(new Rules(true, 60, 100, new Rules.DeadLetter(PART, 5))),
        new Call.Configure(new Rules(false, 60, 100, null)),
        new Call.Drop(),
        new Call.ListSubjects(12),
        new Call.StartRedrive(-2, PART, 500, 77, new Redrive.Start(-3, 1, 4, "jobs")),
        new Call.Receive(1, 30, 0, 7, false, Allowance.ANY, true, 3),
        new Call.StartTask(2, null, 0),
        new Call.StartTask(
            new TaskRequest(-2, -3, 4),
            PART,
            "jobs",
            5,
            List.of(
                new Reply.Extent(PART, 6, 7, true, new Hidden(5, 3, 4)),
                new Reply.Extent(PART, 6, 7, true, null)),
            false),
        new Call.Measure(),
        new Call.MoveStep(-2, 3, PART, 4, 5, 6, null),
        new Call.MoveStep(-2, 3, PART, 4, 5, 6, new Hidden(5, 3, 4)),
        new Call.CancelRedrive(-2, true),
        new Call.ListRedrives(),
        new Call.Configure(new Owner(-5, 7, "orders"), new Rules(false, 60, 100, null), true),
        new Call.Drop(new Owner(5, 7, "orders")),
        new Call.Admit(new Owner(5, 7, "orders"), 9, List.of()),
        new Call.Admit(null, 9, List.of(new Call.Moved(8, -7, BODY))));
  }

  @Test
  void everyCallSurvivesTheWire() {
    assertCovers(Call.class, calls());
    for (var call : calls()) assertSurvives(call, Call::decode);
  }

  @Test
  void patchedReceiveIsItsRecordAskedAgain() {
    var first = new Call.Receive(10, 30, 20_000, -7, false, new Allowance(5_000, true));
    var out = new Encoder(64).text("a header");
    int start = out.size();
    CallHead.again(out.value(first).array(), start, 1_234, true);

    var in = new Decoder(out.toBytes());
    in.skip(start);
    assertThat(new CallHead().peek(in).waitMillis()).isEqualTo(1_234);
    assertThat(Call.decode(in)).isEqualTo(first.again(1_234, true));
  }

  static List<Reply> replies() {
    var origin = new Message.Origin(6, 7, PART);
    return List.<Reply>of(
        new Reply.Done(),
        new Reply.Subjects(
            List.of(
                new Reply.Subject(3, null, new Rules(true, 60, 100, null)),
                new Reply.Subject(4, new Owner(5, 7, "orders"), new Rules(false, 60, 100, null))),
            4),
        new Reply.Sent(List.of(1L, 1L << 40)),
        new Reply.Messages(
            List.of(
                new Message(1, BODY, Message.State.IN_FLIGHT, 2, 3, 4, origin, 5),
                new Message(1, BODY, Message.State.DELAYED, 0, 0, 0, null, 0))),
        new Reply.Verdicts(List.of(Reply.Verdict.values())),
        new Reply.Counts(1, 2, 3, 4, 5),
        new Reply.Matches(new Reply.Listing(List.of(), 1, 2), 3, 4),
        new Reply.Removal(Reply.Removal.Outcome.CHANGED),
        new Reply.Listing(
            List.of(new Reply.Listed(1, Message.State.DELAYED, 900, 2, 3, origin)), 4, 9),
        new Reply.Redrives(
            List.of(
                new Redrive(
                    -1,
                    Redrive.Status.CANCELLING,
                    PART,
                    2,
                    3,
                    4,
                    9,
                    5,
                    new Redrive.Start(-3, 1, 4, "jobs"),
                    8,
                    11))),
        new Reply.Extent(PART, 6, 7, true, null),
        new Reply.Started(Reply.Started.Decision.MAY_BE_RETRY, -2),
        new Reply.Stepped(true, 2, 3, Reply.Stepped.Outcome.UNREADABLE),
        new Reply.Admitted(3),
        new Reply.Purged(Reply.Purged.Standing.POSSIBLY_OWN, -7),
        new Reply.Arrivals(5, 6),
        new Reply.Moves(List.of(Reply.Arrival.taken(3)), 5, 6, 7, 8),
        new Reply.TakenMoves(
            List.of(new Reply.TakenMove(1, 2, 3, Reply.Arrival.SETTLED, -4, BODY)), 5, true),
        new Reply.MoveFloor(5, 6),
        new Reply.Keys(1, -2, 3, BODY),
        new Reply.Owed(List.of(5L, 6L), true),
        new Reply.PartFigures(List.of(new Figures(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13))),
        new Reply.Samples(List.of(new Sample(new Period(1, 2, 3), 4, 5, 6, 7, 8, 9, 10))),
        new Reply.Backlogs(List.of(new Backlog(new Part(1, 2), 3, 4, Backlog.Obstacle.FULL))),
        new Reply.Found(List.of(Reply.Found.NOTHING, 3L)),
        new Reply.Refused(Refusal.DISK_FULL),
        new Reply.Retry(2));
  }

  @Test
  void everyReplySurvivesTheWire() {
    assertCovers(Reply.class, replies());
    for (var reply : replies()) assertSurvives(reply, Reply::decode);
  }

  private static void assertCovers(Class<?> sealed, List<?> samples) {
    assertThat(sealed.getPermittedSubclasses())
        .allMatch(kind -> samples.stream().anyMatch(kind::isInstance));
  }

  /** It reads back equal, and no part of it passes for the whole. */
  private static <T extends Encodable> void assertSurvives(T value, Function<Decoder, T> decode) {
    var bytes = value.toBytes();
    assertThat(decode.apply(new Decoder(bytes))).isEqualTo(value);
    for (int length = 0; length < bytes.length(); length++) {
      var cut = new Decoder(bytes.slice(0, length));
      assertThatThrownBy(() -> decode.apply(cut)).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void taskOfAnOlderFormatIsRead() {
    var old = new Encoder(64).fixed64(7).u8(0).bool(true).value(PART);
    old.number(2).number(3).number(4).number(9).number(5);

    assertThat(Redrive.decode(new Decoder(old.toBytes())))
        .isEqualTo(
            new Redrive(
                7,
                Redrive.Status.RUNNING,
                PART,
                2,
                3,
                4,
                9,
                5,
                Redrive.Start.UNKNOWN,
                Redrive.UNBOUNDED,
                Redrive.UNBOUNDED));
  }

  @Test
  void taskOfFormatFourIsRead() {
    var start = new Redrive.Start(-3, 1, 4, "jobs");
    var old = new Encoder(64).fixed64(7).u8(0).u8(6);
    old.number(2).number(3).number(4).number(9).number(5).value(start).fixed64(8);

    assertThat(Redrive.decode(new Decoder(old.toBytes())))
        .isEqualTo(
            new Redrive(
                7, Redrive.Status.RUNNING, null, 2, 3, 4, 9, 5, start, 8, Redrive.UNBOUNDED));
  }
}
