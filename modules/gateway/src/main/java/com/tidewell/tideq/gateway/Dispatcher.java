package com.tidewell.tideq.gateway;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.gateway.actions.Actions;
import com.tidewell.tideq.gateway.actions.Context;
import com.tidewell.tideq.gateway.actions.Doubt;
import com.tidewell.tideq.gateway.actions.Refusals;
import com.tidewell.tideq.gateway.actions.RoutePrefetcher;
import com.tidewell.tideq.gateway.auth.Service;
import com.tidewell.tideq.gateway.auth.SignatureChecker;
import com.tidewell.tideq.gateway.auth.SignatureReader;
import com.tidewell.tideq.gateway.federation.Issuers;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.http.HttpService;
import com.tidewell.tideq.gateway.http.MemoryBudget;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.http.Response;
import com.tidewell.tideq.gateway.retry.Invocation;
import com.tidewell.tideq.gateway.tenancy.Billing;
import com.tidewell.tideq.gateway.tenancy.Caller;
import com.tidewell.tideq.gateway.tenancy.CallerRoom;
import com.tidewell.tideq.gateway.tenancy.Callers;
import com.tidewell.tideq.gateway.tenancy.QuotaGate;
import com.tidewell.tideq.gateway.tenancy.Usage;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes each request of one loop from its signature to its answer. Every request is answered.
 *
 * <p>It serves them in short runs, and first looks up a whole run's keys and queues. Those are
 * seldom in the processor's cache, and so their misses overlap.
 */
final class Dispatcher implements HttpService {
  private static final int RUN = 16;

  private final Backend backend;
  private final Context context;
  private final Callers callers;
  private final QuotaGate gate;
  private final Billing billing;
  private final SignatureReader reader = new SignatureReader(this::isDateSure);
  private final SignatureChecker checker = new SignatureChecker();
  private final Pages pages;
  private final Traffic traffic;
  private final Failures failures;
  private final RoutePrefetcher routes;
  private final ArrayDeque<SignedCall> arrived = new ArrayDeque<>();
  private final List<SignedCall> run = new ArrayList<>(RUN);
  private final int[] keyPlaces = new int[RUN];
  private final SqsException noTurn = Refusals.explain(Refusal.NO_TURN);
  private final Runnable serveRest = this::serveRest;
  private boolean scheduled;
  private boolean serving;

  /** As the latest run began. */
  private long wallSeconds;

  @SuppressWarnings("UnusedVariable") // Without it the compiler would drop the reads.
  private long sum;

  Dispatcher(
      GatewaySettings settings,
      Backend backend,
      MemoryBudget budget,
      Usage usage,
      CallerRoom callerRoom,
      Billing billing,
      Issuers issuers,
      Pages pages,
      Traffic traffic) {
    this.pages = pages;
    this.billing = billing;
    this.traffic = traffic;
    failures = new Failures(backend.loop(), traffic);
    this.backend = backend;
    routes = new RoutePrefetcher(backend.directory(), RUN);
    context =
        Context.of(
            backend,
            settings.clusterSecret(),
            settings.keyring(),
            settings.publicUrl(),
            settings.proxies(),
            issuers,
            budget);
    callers =
        new Callers(
            backend.tenants(),
            settings.clusterSecret(),
            usage,
            backend.rates(),
            callerRoom,
            backend.loop());
    gate = new QuotaGate(backend.loop(), callers, backend.calls());
  }

  @Override
  public void serve(HttpCall call) {
    if (!isSurelyForApi(call.headers()) && servePage(call)) return;
    arrived.add(signedCall(call));
    if (arrived.size() >= RUN) {
      serveArrived();
    } else if (!scheduled) {
      scheduled = true;
      backend.loop().execute(serveRest);
    }
  }

  @Override
  public Response refusal(RequestHead headers, Trouble trouble) {
    var error =
        switch (trouble) {
          case MALFORMED ->
              SqsError.MALFORMED_REQUEST.because(
                  "The request is not valid HTTP, or its head is too long.");
          case TOO_LARGE ->
              SqsError.REQUEST_TOO_LARGE.because(
                  "The request is too large. A message or batch may hold 1048576 bytes.");
          case TOO_SLOW -> SqsError.REQUEST_TIMEOUT.because("The request took too long to arrive.");
          case OVERLOADED ->
              SqsError.UNAVAILABLE.because(
                  "The node's memory for unanswered calls is full. Try again shortly.");
        };
    return failures.answer(headers, HttpCall.newId(), error, Doubt.ofTurnedAway(headers, error));
  }

  /** Whether it posts to the root, or to a path that starts with an account as a queue's does. */
  private static boolean isSurelyForApi(RequestHead head) {
    return head.isPost()
        && (head.isRoot() || Character.isDigit(head.array()[head.pathStart() + 1]));
  }

  private boolean servePage(HttpCall call) {
    switch (call.path()) {
      case "/health/live" -> call.respond(Response.plain(200, "live\n"));
      case "/health/ready" -> call.respond(readiness(call));
      default -> {
        return pages.serve(call, backend.loop());
      }
    }
    return true;
  }

  /**
   * After a gap in the clock, every call counts as too old for a moment. Only balancers ask to
   * spare a slow node, since a rollout that waited for it would never end. To HAProxy, 404 means
   * "drain".
   */
  private Response readiness(HttpCall call) {
    // A balancer cuts the open calls of a node that it takes for down.
    if (call.isNodeStopping() && call.query().equals("spare=slow"))
      return Response.plain(404, "stopping\n");
    if (!backend.admin().isReady()
        || backend.loop().clusterClock().isBeforeGap(call.arrivedMillis()))
      return Response.plain(503, "not ready\n");
    return backend.admin().isSlow() && call.query().equals("spare=slow")
        ? Response.plain(404, "slow\n")
        : Response.plain(200, "ready\n");
  }

  private SignedCall signedCall(HttpCall call) {
    if (call.attachment() instanceof SignedCall attached) return attached;
    var made = new SignedCall(call, context, gate, billing, traffic, failures);
    call.attach(made);
    return made;
  }

  private void serveRest() {
    scheduled = false;
    serveArrived();
  }

  /** An answer can bring a pipelined request in, which then joins the next run. */
  private void serveArrived() {
    if (serving) return;
    serving = true;
    try {
      while (!arrived.isEmpty()) serveRun();
    } finally {
      serving = false;
      run.clear();
    }
  }

  private void serveRun() {
    long nowMillis = backend.loop().nowMillis();
    long wallMillis = backend.loop().wallMillis();
    wallSeconds = wallMillis / 1000;
    run.clear();
    while (run.size() < RUN && !arrived.isEmpty()) {
      var signed = arrived.remove();
      signed.begin(nowMillis);
      try {
        reader.read(signed.signature, wallMillis);
      } catch (RuntimeException e) {
        if (Actions.needsNoKey(signed.call)) arriveUnsigned(signed);
        else turnAway(signed, e);
        continue;
      }
      routes.add(signed.call);
      run.add(signed);
    }
    for (int i = 0; i < run.size(); i++) keyPlaces[i] = keyPlace(run.get(i));
    sum += callers.prefetch(keyPlaces, run.size()) + routes.prefetch();
    for (int i = 0; i < run.size(); i++) serveSigned(run.get(i));
  }

  private int keyPlace(SignedCall signed) {
    var signature = signed.signature;
    return callers.placeOf(
        signed.call.headers().array(), signature.keyIdStart(), signature.keyIdEnd());
  }

  private void serveSigned(SignedCall signed) {
    var signature = signed.signature;
    Caller caller;
    try {
      byte[] head = signed.call.headers().array();
      caller = callers.known(head, signature.keyIdStart(), signature.keyIdEnd());
    } catch (RuntimeException e) {
      turnAway(signed, e);
      return;
    }
    if (caller == null) findCaller(signed);
    else if (backend.calls().hasTooManySends(caller.account()) && signed.namesASend())
      turnAway(signed, noTurn);
    else arrive(signed, caller);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
  private void findCaller(SignedCall signed) {
    CompletableFuture.completedFuture(signed.signature.keyId())
        .thenCompose(keyId -> callers.find(keyId, signed.call.heldBytes()))
        .whenComplete((caller, failure) -> {
          if (failure == null) arrive(signed, caller);
          else turnAway(signed, failure);
        });
  }

  /** Checks the signature first, so that naming a tenant's key gets nobody into its line. */
  private void arrive(SignedCall signed, Caller caller) {
    var call = signed.call;
    try {
      checker.verify(signed.signature, call.bodyArray(), call.bodyLength(), caller.secret());
      call.markSigned(caller.account());
      caller.checkSession(signed.signature);
      checkStanding(signed, caller);
    } catch (RuntimeException e) {
      turnAway(signed, e);
      return;
    }
    callers.noteUse(caller, signed.signature, wallSeconds);
    enterGate(signed, caller);
  }

  private void arriveUnsigned(SignedCall signed) {
    signed.signature.setAbsent(Service.STS, wallSeconds);
    enterGate(signed, callers.nobody());
  }

  private void enterGate(SignedCall signed, Caller caller) {
    try {
      gate.arrive(caller, signed.permit);
    } catch (Error fatal) {
      // Above this is Netty or a future, and either would swallow it.
      failures.stopNode(fatal);
    }
  }

  /** A call that may repeat one from before its tenant's suspension is refused by its action. */
  private void checkStanding(SignedCall signed, Caller caller) {
    try {
      gate.checkStanding(caller);
    } catch (SqsException refusal) {
      if (refusal.error() != SqsError.ACCESS_DENIED
          || caller.isActive()
          || Invocation.isRetry(signed.call.headers())
          || !backend.tenants().wasSuspendedLately(caller.account())) throw refusal;
    }
  }

  private boolean isDateSure() {
    return backend.loop().clusterClock().isDateSure()
        || (backend.admin().isReady() && backend.admin().nodes().size() <= 1);
  }

  private void turnAway(SignedCall signed, Throwable failure) {
    gate.turnAway(signed.prepareRefusal(failure));
  }
}
