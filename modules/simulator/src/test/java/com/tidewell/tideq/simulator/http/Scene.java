package com.tidewell.tideq.simulator.http;

import static com.tidewell.tideq.simulator.world.Shape.FIRST_GATEWAY_SEED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import java.util.stream.LongStream;

/** A sound cluster of five nodes with real gateways, which a test calls one request at a time. */
final class Scene {
  final World world =
      LongStream.iterate(FIRST_GATEWAY_SEED, seed -> seed + 1)
          .mapToObj(seed -> new World(seed, null))
          .filter(each -> each.shape.nodes() == 5)
          .findFirst()
          .orElseThrow();

  final Sdk sdk;

  Scene() {
    world.found();
    world.demand("the cluster is sound", 60_000, world::isSound);
    sdk = new Sdk(world);
  }

  /** The JSON may have single quotes. */
  @FormatMethod
  static Request admin(String action, @FormatString String json, Object... values) {
    return Request.admin(action, json.formatted(values).replace('\'', '"'));
  }

  static Request signedBy(AccessKey key, Request request) {
    return new Request(key, request.service(), request.action(), request.headers(), request.body());
  }

  static Request useOf(AccessKey key) {
    return Request.sts(key, "GetCallerIdentity");
  }

  /** The key that an answer of the admin API or of IAM gives. */
  static AccessKey keyIn(Response made) {
    return new AccessKey(
        made.first("accessKey") + made.first("AccessKeyId"),
        made.first("secretKey") + made.first("SecretAccessKey"),
        0);
  }

  Response ask(int node, Request request) {
    var answers = new ArrayList<Response>();
    sdk.once(node, request, answers::add);
    world.simulation.runUntil(() -> !answers.isEmpty());
    return answers.getFirst();
  }

  @CanIgnoreReturnValue
  Response demand(Request request) {
    var answer = ask(1, request);
    assertThat(answer.status()).as("%s got %s", request.action(), answer.text()).isEqualTo(200);
    return answer;
  }
}
