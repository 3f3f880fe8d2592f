package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.gateway.message.Handles;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.function.Function;

/** A receipt that is presented to delete its message, or to change its visibility. */
record ReceiptEntry<I>(Exchange exchange, long subject, I item)
    implements Entry<I, Reply.Verdicts> {
  static final EntryAction<Receipt, Reply.Verdicts> DELETE =
      EntryAction.ofOneCall(
          (exchange, params, _) -> read(exchange, params, receipt -> receipt), Call.Delete::new);

  static final EntryAction<Call.Change, Reply.Verdicts> CHANGE =
      EntryAction.ofOneCall(
          (exchange, params, _) -> {
            int seconds = params.integer("VisibilityTimeout", 0, Limits.MAX_VISIBILITY_SECONDS);
            return read(exchange, params, receipt -> new Call.Change(receipt, seconds));
          },
          Call.ChangeVisibility::new);

  static String handle(Handles handles, Part part, Message message) {
    return handles.seal(
        Handles.Kind.RECEIPT,
        out -> out.number(part.subject()).number(message.sequence()).number(message.claim()));
  }

  private static <I> ReceiptEntry<I> read(
      Exchange exchange, Params params, Function<Receipt, I> toItem) {
    var fields =
        exchange
            .context()
            .handles()
            .open(Handles.Kind.RECEIPT, params.bytes("ReceiptHandle").asUtf8());
    if (fields == null)
      throw SqsError.INVALID_RECEIPT.because(
          "That is not a receipt handle. Give the whole ReceiptHandle from a receive, not the MessageId.");
    return new ReceiptEntry<>(
        exchange, fields.number(), toItem.apply(new Receipt(fields.number(), fields.number())));
  }

  @Override
  public Routed<I> route(Queue queue) {
    var part = Routes.partOf(queue, subject);
    if (part == null) throw notOfThisQueue();
    return new Routed<>(part, item);
  }

  @Override
  public Result answer(Queue queue, Part part, Reply.Verdicts reply, int index) {
    var verdict = reply.verdicts().get(index);
    if (verdict == Reply.Verdict.OK) return Result.NONE;
    if (exchange.mayHaveActed()) verdict = verdict.afterUnansweredAttempt(item instanceof Receipt);
    throw explain(verdict).conclusively();
  }

  private static SqsException explain(Reply.Verdict verdict) {
    return switch (verdict) {
      case OK -> throw Invariant.broken("a success needs no explaining");
      case UNKNOWN ->
          SqsError.INVALID_RECEIPT
              .because("The receipt handle is no longer valid.")
              .afterUnansweredAttempt();
      case STALE_RECEIPT, FORGOTTEN ->
          SqsError.INVALID_RECEIPT.because(
              "The receipt handle is stale: the message has since been received again, moved, purged or has expired.");
      case ALREADY_DELETED -> Params.invalid("ReceiptHandle", "The message has been deleted.");
      case LAPSED -> Params.invalid("ReceiptHandle", "The receipt handle has expired.");
      case PAST_LIMIT ->
          Params.invalid(
              "VisibilityTimeout",
              "A message cannot be hidden for more than 12 hours from its receive.");
    };
  }

  private static SqsException notOfThisQueue() {
    return SqsError.INVALID_RECEIPT.because("The receipt handle is not valid for this queue.");
  }
}
