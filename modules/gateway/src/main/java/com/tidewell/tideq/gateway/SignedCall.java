package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.http.ResponseHead.latin1;

import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.gateway.actions.Context;
import com.tidewell.tideq.gateway.actions.Doubt;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.Kind;
import com.tidewell.tideq.gateway.actions.Outcome;
import com.tidewell.tideq.gateway.actions.Refusals;
import com.tidewell.tideq.gateway.auth.Signature;
import com.tidewell.tideq.gateway.http.ConnectionCount;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.http.Response;
import com.tidewell.tideq.gateway.http.ResponseHead;
import com.tidewell.tideq.gateway.tenancy.Applicant;
import com.tidewell.tideq.gateway.tenancy.Billing;
import com.tidewell.tideq.gateway.tenancy.Permit;
import com.tidewell.tideq.gateway.tenancy.QuotaGate;
import com.tidewell.tideq.gateway.wire.Protocol;

/** A slot's attachment: it takes each of the slot's API calls from the gate to its answer. */
final class SignedCall implements Prefetchable, Applicant, Outcome, Response {
  private static final ResponseHead JSON_HEAD = successHead(Protocol.JSON);
  private static final ResponseHead QUERY_HEAD = successHead(Protocol.QUERY);
  private static final ResponseHead CBOR_HEAD = successHead(Protocol.CBOR);
  private static final Bytes REQUEST_ID = latin1("x-amzn-RequestId: ");

  /** A call that has taken longer has used its connection up, and must not be made late. */
  private static final long QUICK_MILLIS = 1_000;

  final HttpCall call;
  final Signature signature;
  final Permit permit;
  private final Exchange exchange;
  private final Loop loop;
  private final Tenants tenants;
  private final Billing billing;
  private final Traffic traffic;
  private final Failures failures;
  private long startMillis;

  SignedCall(
      HttpCall call,
      Context context,
      QuotaGate gate,
      Billing billing,
      Traffic traffic,
      Failures failures) {
    this.call = call;
    this.billing = billing;
    this.traffic = traffic;
    this.failures = failures;
    loop = context.backend().loop();
    tenants = context.backend().tenants();
    signature = new Signature(call.headers());
    permit = new Permit(gate, this);
    exchange = new Exchange(context, call, permit, signature, this);
  }

  void begin(long nowMillis) {
    startMillis = nowMillis;
  }

  @Override
  public long prefetch() {
    return startMillis + signature.signedSeconds() + exchange.prefetch();
  }

  @Override
  public void admit(Permit admitted) {
    exchange.start(startMillis);
  }

  @Override
  public int bodyBytes() {
    return call.bodyLength();
  }

  @Override
  public boolean usesReceipts() {
    var kind = exchange.foreseeKind();
    return kind == Kind.DELETE || kind == Kind.CHANGE_VISIBILITY;
  }

  /** By its head alone, so a call in the Query protocol never does. */
  boolean namesASend() {
    return exchange.kindInHead() == Kind.SEND;
  }

  @Override
  public void countConnection(ConnectionCount open, int max) {
    call.countConnection(open, max);
  }

  @Override
  public Runnable prepareRefusal(Throwable reason) {
    var others =
        Doubt.ofUnadmitted(call, signature, tenants, reason)
            .or(Doubt.ofThrottledPoll(exchange, reason));
    return call.holdRefusal(failures.answer(call.headers(), call.id(), reason, others));
  }

  @Override
  public void succeed() {
    permit.end();
    var kind = exchange.kind();
    long millis = loop.nowMillis() - startMillis;
    try {
      call.respond(this);
    } catch (RuntimeException | Error e) {
      if (!call.isUnderWay()) throw e;
      fail(e, true);
      return;
    }
    traffic.succeeded(kind, millis);
  }

  @Override
  public void fail(Throwable failure, boolean begun) {
    var others = Doubt.ofAdmitted(exchange, failure, begun);
    permit.end();
    var answer = failures.answer(call.headers(), call.id(), failure, others);
    if (begun && Refusals.isOverload(failure)) permit.answerOverloaded(call.holdRefusal(answer));
    else if (isOfUnroutedFlood()) permit.answerLater(call.holdRefusal(answer));
    else call.respond(answer);
  }

  private boolean isOfUnroutedFlood() {
    return !exchange.hasCalledShard()
        && loop.nowMillis() - startMillis < QUICK_MILLIS
        && permit.isOneTooManyUnrouted();
  }

  @Override
  public void writeHead(Encoder out) {
    var head =
        switch (exchange.protocol()) {
          case JSON -> JSON_HEAD;
          case QUERY, SNS_QUERY -> QUERY_HEAD;
          case CBOR -> CBOR_HEAD;
        };
    head.encode(out);
    call.writeId(out.raw(REQUEST_ID));
    exchange.writeLeaderHeaders(out);
    out.u8('\r').u8('\n');
  }

  @Override
  public void writeBody(Encoder out) {
    int start = out.size();
    exchange.encode(out);
    billing.count(permit, out.size() - start);
    permit.spendBytes(out.size() - start);
  }

  private static ResponseHead successHead(Protocol protocol) {
    return new ResponseHead(200, protocol.headers());
  }
}
