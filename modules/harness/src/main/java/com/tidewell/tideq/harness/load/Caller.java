package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Invocation;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** A client of one kind that calls through one node. Its calls are not part of the history. */
public final class Caller {
  private final Wire wire;
  private final Admin.Tenant tenant;
  private final Sdk sdk;
  private final int node;

  Caller(Wire wire, Admin.Tenant tenant, Sdk sdk, int node) {
    this.wire = wire;
    this.tenant = tenant;
    this.sdk = sdk;
    this.node = node;
  }

  public Sdk sdk() {
    return sdk;
  }

  public String urlOf(String queue) {
    return wire.endpoint(node) + "/" + tenant.accountId() + "/" + queue;
  }

  public String arnOf(String queue) {
    return tenant.arnOf(queue);
  }

  public Attempt sign(String action, Map<String, ?> request, Invocation invocation) {
    return new Attempt(wire.endpoint(node), sdk, tenant.key(), action, request, invocation);
  }

  /** Makes a new call, and repeats it until it succeeds. */
  public JsonNode call(String action, Map<String, ?> request) {
    return insist(action, request, Invocation.first(), Set.of());
  }

  /**
   * Makes this attempt and further ones, until one succeeds or gets one of the errors named. A
   * retry under a doubtful ID also ends once it is told that its message is stored.
   */
  public JsonNode insist(
      String action, Map<String, ?> request, Invocation first, Set<String> harmlessErrors) {
    boolean mayBeStored = sdk == Sdk.DOUBTFUL_ID && first.attempt() > 1;
    return Wire.insist(
        action,
        first,
        Wire.isOneOf(harmlessErrors).or(answer -> mayBeStored && Sdk.saysStored(answer)),
        invocation -> sign(action, request, invocation).deliver().outcome());
  }
}
