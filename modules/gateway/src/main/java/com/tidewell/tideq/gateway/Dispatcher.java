package com.tidewell.tideq.gateway;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.gateway.actions.Actions;
import com.tidewell.tideq.gateway.actions.Context;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.Refusals;
import com.tidewell.tideq.gateway.auth.Signature;
import com.tidewell.tideq.gateway.auth.SignatureChecker;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.http.HttpService;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.http.Response;
import com.tidewell.tideq.gateway.message.Invocation;
import com.tidewell.tideq.gateway.tenancy.Applicant;
import com.tidewell.tideq.gateway.tenancy.Caller;
import com.tidewell.tideq.gateway.tenancy.Callers;
import com.tidewell.tideq.gateway.tenancy.Gate;
import com.tidewell.tideq.gateway.tenancy.Pass;
import com.tidewell.tideq.gateway.tenancy.Usage;
import com.tidewell.tideq.gateway.wire.Protocol;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Takes each request of one loop from its signature to its answer. Every request is answered. */
final class Dispatcher implements HttpService {

  private static final int FORM_PEEK_BYTES = 64;

  private final Backend backend;
  private final Context context;
  private final Callers callers;
  private final Gate gate;
  private final SignatureChecker signatures = new SignatureChecker();
  private final Pages pages;
  private final Traffic traffic;
  private final FailureLog failures;

  Dispatcher(GatewaySettings settings, Backend backend, Usage usage, Pages pages, Traffic traffic) {
    this.pages = pages;
    this.traffic = traffic;
    failures = new FailureLog(backend.loop());
    this.backend = backend;
    context = Context.of(backend, settings.clusterSecret(), settings.publicUrl());
    callers = new Callers(backend.tenants(), settings.clusterSecret(), usage);
    gate = new Gate(backend.loop(), callers, usage, backend.activity());
  }

  @Override
  public void serve(HttpCall call) {
    switch (call.path()) {
      case "/health/live" -> call.respond(Response.plain(200, "live\n"));
      case "/health/ready" -> call.respond(readiness());
      default -> {
        if (!pages.serve(call, backend.loop())) serveSigned(call, Protocol.of(call.headers()));
      }
    }
  }

  @Override
  public Response refusal(RequestHead headers, Trouble trouble) {
    var error =
        switch (trouble) {
          case MALFORMED ->
              SqsError.MALFORMED_REQUEST.because(
                  "The request is not valid HTTP/1.1, or its head is too long.");
          case TOO_LARGE ->
              SqsError.REQUEST_TOO_LARGE.because(
                  "The request is too large. A message or batch may hold 1048576 bytes.");
          case TOO_SLOW -> SqsError.REQUEST_TIMEOUT.because("The request took too long to arrive.");
          case OVERLOADED ->
              SqsError.UNAVAILABLE.because(
                  "The node's memory for unanswered calls is full. Try again shortly.");
        };
    traffic.failed(error.error());
    var id = HttpCall.newId();
    failures.failed(() -> id, error, null);
    return Protocol.of(headers).failure(turnedAway(headers, error), id);
  }

  private Response readiness() {
    return backend.admin().isReady()
        ? Response.plain(200, "ready\n")
        : Response.plain(503, "not ready\n");
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
  private void serveSigned(HttpCall call, Protocol protocol) {
    try {
      var signature = signatures.read(call, backend.loop().wallMillis());
      var signed = new Signed(call, protocol, signature);
      var caller = callers.known(signature.keyId());
      if (caller != null) {
        signed.arrive(caller);
        return;
      }
      callers
          .find(signature.keyId(), call.heldBytes())
          .thenAccept(signed::arrive)
          .whenComplete((_, failure) -> {
            if (failure != null) turnAway(call, protocol, failure);
          });
    } catch (RuntimeException e) {
      turnAway(call, protocol, e);
    }
  }

  private void turnAway(HttpCall call, Protocol protocol, Throwable failure) {
    call.discardBody();
    gate.turnAway(() -> fail(call, protocol, failure, null));
  }

  /** A request that names a known key. */
  private final class Signed implements Applicant {
    private final HttpCall call;
    private final Protocol protocol;
    private final Signature signature;
    private final long startMillis = backend.loop().nowMillis();

    Signed(HttpCall call, Protocol protocol, Signature signature) {
      this.call = call;
      this.protocol = protocol;
      this.signature = signature;
    }

    /** Checks the signature first, so that naming a tenant's key gets nobody into its line. */
    void arrive(Caller caller) {
      signatures.verify(call, signature, caller.secret());
      call.markSigned(caller.account());
      gate.arrive(caller, this);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
    public void admit(Pass pass) {
      try {
        pass.checkStanding();
        var request = protocol.parse(call);
        var exchange = new Exchange(context, call, request, pass, signature, startMillis);
        exchange.checkAge();
        Actions.find(request, pass.caller().isAdmin())
            .run(exchange)
            .whenComplete((result, failure) -> {
              if (failure == null) succeed(pass, exchange, request.action(), result);
              else end(pass, failure, exchange);
            });
      } catch (RuntimeException | Error e) {
        end(pass, e, null);
      }
    }

    @Override
    public int bodyBytes() {
      return call.body().length();
    }

    @Override
    public boolean looksLikeSend() {
      if (protocol == Protocol.JSON)
        return call.headers().get(Protocol.TARGET, "").startsWith("AmazonSQS.Send");
      return call.body()
          .slice(0, Math.min(bodyBytes(), FORM_PEEK_BYTES))
          .asUtf8()
          .contains("Action=Send");
    }

    @Override
    public boolean isAbandoned() {
      return call.isAbandoned();
    }

    @Override
    public void countConnection(AtomicInteger open, int max) {
      call.countConnection(open, max);
    }

    @Override
    public void discardBody() {
      call.discardBody();
    }

    @Override
    public void refuse(SqsException reason) {
      fail(call, protocol, reason, null);
    }

    private void succeed(Pass pass, Exchange exchange, String action, Result result) {
      try {
        pass.end(true);
        var response = protocol.success(action, result, call.id());
        call.respond(
            exchange
                .nearerEndpoint()
                .map(url -> response.withHeader("Tideq-Leader", url))
                .orElse(response));
        traffic.succeeded(action, backend.loop().nowMillis() - startMillis);
      } catch (RuntimeException | Error e) {
        end(pass, e, exchange);
      }
    }

    private void end(Pass pass, Throwable failure, @Nullable Exchange begun) {
      pass.end(false);
      fail(call, protocol, failure, begun);
    }
  }

  /** The exchange is null unless the failure came from what the action found in the cluster. */
  private void fail(HttpCall call, Protocol protocol, Throwable failure, @Nullable Exchange begun) {
    var cause = Refusals.unwrap(failure);
    var error =
        switch (cause) {
          case SqsException known -> known;
          case RefusedException refused -> Refusals.explain(refused.refusal());
          case RejectedException rejected -> SqsError.REJECTED.because(rejected.reason());
          case CancellationException _ -> Refusals.explain(Refusal.UNAVAILABLE);
          case Throwable bug -> report(bug);
        };
    // A worker that stops hangs up on its long poll, and that is no failure of ours.
    if (!(cause instanceof CancellationException)) {
      traffic.failed(error.error());
      failures.failed(call::id, error, error.error() == SqsError.INTERNAL_FAILURE ? cause : null);
    }
    if (begun == null) error = turnedAway(call.headers(), error);
    else if (begun.mayHaveActed()) error = error.afterUnansweredAttempt();
    call.respond(protocol.failure(error, call.id()));
  }

  /** What is wrong with a request itself was wrong with its earlier attempts too. */
  private static SqsException turnedAway(RequestHead headers, SqsException error) {
    return switch (error.error()) {
      case THROTTLED, UNKNOWN_KEY, ACCESS_DENIED, REQUEST_TIMEOUT ->
          Invocation.of(headers, 0, 0, 0).isRetry() ? error.afterUnansweredAttempt() : error;
      default -> error;
    };
  }

  private SqsException report(Throwable bug) {
    if (bug instanceof Error fatal) {
      // A future has caught it, but a broken invariant must reach the loop and stop the node.
      backend
          .loop()
          .execute(() -> {
            throw fatal;
          });
    }
    return SqsError.INTERNAL_FAILURE.because(
        "The request failed unexpectedly. The node's log says why.");
  }
}
