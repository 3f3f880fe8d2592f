package com.tidewell.tideq.acceptance;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * One three-node cluster for all the tests that harm no node. A test asks for it, or for a new
 * {@link Tenant} on it, as a parameter.
 */
final class SharedCluster implements ParameterResolver {
  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return List.of(DevCluster.class, Tenant.class).contains(parameter.getParameter().getType());
  }

  @Override
  public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
    var namespace = ExtensionContext.Namespace.create(SharedCluster.class);
    var cluster =
        context
            .getRoot()
            .getStore(namespace)
            .computeIfAbsent(DevCluster.class, _ -> start(), DevCluster.class);
    if (parameter.getParameter().getType() == DevCluster.class) return cluster;
    // The store closes what it holds when its test or class ends.
    var tenant = new Tenant(cluster);
    context.getStore(namespace).put(tenant.accountId(), tenant);
    return tenant;
  }

  private static DevCluster start() {
    try {
      return DevCluster.start(3, "--shards", "8");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
