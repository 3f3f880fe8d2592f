package com.tidewell.tideq.simulator.http;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.simulator.http.Call.Attempt;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Makes calls as SDKs do, through a proxy that loses answers, and holds or repeats requests. */
final class Sdk {
  private static final long PATIENCE_MILLIS = 120_000;

  /** Retries, case 7: a send must not be held for minutes. */
  private static final int MOST_HELD_MILLIS = 12_000;

  private final World world;
  private final Dice dice;
  private final Gateways gateways;
  private final long wallOriginMillis;
  private int calls;
  private int pending;

  /** Whether the proxy misbehaves, and clients are impatient. */
  boolean isRough;

  /** The first node's clock must still be right. */
  Sdk(World world) {
    this.world = world;
    dice = world.dice;
    gateways = new Gateways(world);
    wallOriginMillis =
        world.machines().getFirst().boot().node().backend(0).loop().wallMillis() - now();
  }

  long wallMillis() {
    return wallOriginMillis + now();
  }

  /** One attempt, past the proxy. {@link #awaitQuiet} does not wait for it. */
  void once(Request request, Consumer<Response> listener) {
    gateways.exchange(request.signed(wallMillis(), Map.of()), listener);
  }

  /** The same, to that node. */
  void once(int node, Request request, Consumer<Response> listener) {
    var boot = world.machines().get(node - 1).boot();
    gateways.exchange(boot, request.signed(wallMillis(), Map.of()), listener);
  }

  /** The listener gets the result, while earlier attempts may still be on their way. */
  @CanIgnoreReturnValue
  Call call(Request request, Call.Id id, Consumer<Response> listener) {
    var call = new Call(++calls, request, id, now());
    world.trace.say(
        "client", "%s begins: %s", call, request.body().replaceAll("[-0-9a-f]{36}", "ID"));
    attempt(
        call,
        1,
        result -> {
          call.result = result;
          world.trace.say("client", "%s ends: %s", call, result);
          listener.accept(result);
        });
    return call;
  }

  /** Runs the simulation until the call ends, which must be with success. */
  @CanIgnoreReturnValue
  Call demand(Request request) {
    return demand(request, _ -> false);
  }

  /** The same, unless each of its attempts gets an answer that will do as well. */
  Call demand(Request request, Predicate<Response> willDo) {
    var results = new ArrayList<Response>();
    var call = call(request, Call.Id.UNIQUE, results::add);
    world.demand(call + " ends", PATIENCE_MILLIS, () -> !results.isEmpty());
    if (call.result.isSuccess()
        || call.attempts.stream().allMatch(each -> willDo.test(each.response))) return call;
    throw new AssertionError(
        "no progress: a sound cluster fails a call: %s got %s"
            .formatted(call, call.attempts.getLast().response));
  }

  /** Runs a client's next step. {@link #awaitQuiet} waits for it. */
  void after(long millis, Runnable step) {
    pending++;
    world.simulation.afterMillis(
        millis,
        () -> {
          pending--;
          step.run();
        });
  }

  void awaitQuiet() {
    world.demand("every request is answered", PATIENCE_MILLIS, () -> pending == 0);
  }

  private void attempt(Call call, int number, Consumer<Response> listener) {
    String request = call.request.signed(wallMillis(), headers(call, number));
    var heard = new ArrayList<Response>();
    Consumer<Response> hear =
        response -> {
          heard.add(response);
          if (heard.size() > 1) return;
          if (response.isSuccess() || (response.isRefusal() && !response.blamesTheClock()))
            listener.accept(response);
          else if (number >= (isRough ? 4 : 10)) listener.accept(Response.BROKEN);
          else after(dice.anyScale(500 * number), () -> attempt(call, number + 1, listener));
        };
    boolean losesAnswer = happens(5);
    boolean holds = happens(5);
    forward(
        call,
        number,
        request,
        holds ? dice.between(1, MOST_HELD_MILLIS) : 1,
        losesAnswer ? _ -> {} : hear);
    if (happens(12)) {
      call.proxyRepeats++;
      forward(call, number, request, dice.anyScale(MOST_HELD_MILLIS), hear);
    }
    if (losesAnswer || holds || happens(2))
      after(dice.between(5, 1_500), () -> hear.accept(Response.BROKEN));
  }

  private void forward(
      Call call, int number, String request, long heldMillis, Consumer<Response> listener) {
    var attempt = new Attempt(now() + heldMillis);
    call.attempts.add(attempt);
    pending++;
    Consumer<Response> note =
        response -> {
          pending--;
          attempt.endMillis = now();
          attempt.response = response;
          world.trace.say(
              "client",
              "%s, attempt %d, sent on at %d ms: %s",
              call,
              number,
              attempt.startMillis,
              response);
          if (response.status() > 0)
            world.trace.count("HTTP " + call.request.action() + " " + response.status(), 1);
          if (response.status() == 500)
            throw new AssertionError("gateway error: %s got %s".formatted(call, response));
          listener.accept(response);
        };
    after(heldMillis, () -> gateways.exchange(request, note));
  }

  private static Map<String, String> headers(Call call, int attempt) {
    if (call.id == Call.Id.NONE) return Map.of("user-agent", call.id.agent);
    return Map.of(
        "user-agent",
        call.id.agent,
        "amz-sdk-invocation-id",
        new UUID(1, call.number).toString(),
        "amz-sdk-request",
        "attempt=" + attempt);
  }

  private boolean happens(int oneIn) {
    return isRough && dice.oneIn(oneIn);
  }

  private long now() {
    return world.simulation.nowMillis();
  }
}
