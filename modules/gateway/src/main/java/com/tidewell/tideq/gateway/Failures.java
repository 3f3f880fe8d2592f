package com.tidewell.tideq.gateway;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.retry.Trace;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.gateway.actions.Doubt;
import com.tidewell.tideq.gateway.actions.Refusals;
import com.tidewell.tideq.gateway.auth.Service;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.http.Response;
import com.tidewell.tideq.gateway.topic.SnsErrors;
import com.tidewell.tideq.gateway.wire.Protocol;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.concurrent.CancellationException;

/** Counts and logs the failed calls of one loop, and makes their answers. */
final class Failures {
  /** Some SDKs obey the first, and some the second. */
  private static final String RETRY_HEADERS = "Retry-After: 1\r\nx-amz-retry-after: 1000\r\n";

  private final Loop loop;
  private final Traffic traffic;
  private final FailureLog log;

  Failures(Loop loop, Traffic traffic) {
    this.loop = loop;
    this.traffic = traffic;
    log = new FailureLog(loop);
  }

  /** The trace is what is known of the other attempts at its call. */
  Response answer(RequestHead head, String requestId, Throwable failure, Trace others) {
    var cause = Refusals.unwrap(failure);
    var error = explain(cause);
    // A worker that stops hangs up on its long poll, and that is no failure of ours.
    if (!(cause instanceof CancellationException)) {
      traffic.failed(error.error());
      log.failed(() -> requestId, error, error.error() == SqsError.INTERNAL_FAILURE ? cause : null);
    }
    error = Doubt.reply(others, error);
    boolean isSns = Service.SNS.isNamedIn(head);
    boolean throttlesAsSns =
        isSns || Service.IAM.isNamedIn(head) || Service.CLOUDWATCH.isNamedIn(head);
    if (error.error() == SqsError.THROTTLED && (throttlesAsSns || Service.STS.isNamedIn(head)))
      error = SqsError.THROTTLING.because(error.getMessage());
    if (error.error() == SqsError.THROTTLED_RETRY && throttlesAsSns)
      error = SqsError.THROTTLING_RETRY.because(error.getMessage());
    return isSns
        ? response(Service.SNS.protocolOf(head), SnsErrors.translate(error), requestId)
        : response(Protocol.of(head), error, requestId);
  }

  private SqsException explain(Throwable cause) {
    return switch (cause) {
      case SqsException known -> known;
      case RefusedException refused when refused.getCause() instanceof RuntimeException withheld ->
          Doubt.reply(Trace.UNKNOWN, explain(Refusals.unwrap(withheld)));
      case RefusedException refused -> Refusals.explain(refused.refusal());
      case RejectedException rejected -> SqsError.REJECTED.because(rejected.reason());
      case CancellationException _ -> Refusals.explain(Refusal.UNAVAILABLE);
      case Throwable bug -> report(bug);
    };
  }

  private static Response response(Protocol protocol, SqsException failure, String requestId) {
    var error = failure.error();
    var body = new Encoder(256);
    protocol.writeError(body, failure, requestId);
    String headers =
        protocol.headers()
            + ("x-amzn-RequestId: " + requestId + "\r\n")
            + ("x-amzn-query-error: " + error.code() + ";" + error.fault() + "\r\n")
            + (error.asksForAPause() ? RETRY_HEADERS : "");
    return Response.of(error.status(), headers, body.toBytes());
  }

  /** It has been caught, but a broken invariant must reach the loop and stop the node. */
  void stopNode(Error fatal) {
    loop.execute(() -> {
      throw fatal;
    });
  }

  private SqsException report(Throwable bug) {
    if (bug instanceof Error fatal) stopNode(fatal);
    return SqsError.INTERNAL_FAILURE.because(
        "The request failed unexpectedly. The node's log says why.");
  }
}
