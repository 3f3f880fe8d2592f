package com.tidewell.tideq.server.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "env",
    description = "Point AWS SDKs and the AWS CLI at the cluster: eval \"$$(tideq env)\"")
final class EnvCommand extends Subcommand implements Callable<Integer> {
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    var key = TenantSession.key(tideq());
    var given = TenantSession.endpointFromEnvironment(tideq());
    var endpoint = given.orElseGet(() -> tideq().cluster().endpoints().getFirst());
    var url = given.isEmpty() ? tideq().publicUrl().orElse(endpoint) : endpoint;
    var variables =
        JsonMapper.shared()
            .createObjectNode()
            .put("AWS_ENDPOINT_URL", url.toString())
            .put("AWS_ACCESS_KEY_ID", key.accessKey())
            .put("AWS_SECRET_ACCESS_KEY", key.secretKey())
            .put("AWS_REGION", "us-east-1")
            .put("AWS_DEFAULT_REGION", "us-east-1");
    var authority =
        given.isEmpty()
            ? tideq().clusterFile().resolveSibling("ca.pem")
            : TenantSession.authorityFromEnvironment().orElse(null);
    // The bundle replaces a client's roots, and a balancer or a node may show another certificate.
    // Nodes behind a TLS proxy speak plain HTTP, and then it is never the cluster's.
    if (authority != null
        && endpoint.getScheme().equals("https")
        && Files.exists(authority)
        && !ShownCertificate.isForeignTo(authority, url)) {
      variables.put("AWS_CA_BUNDLE", authority.toAbsolutePath().toString());
      variables.put("NODE_EXTRA_CA_CERTS", authority.toAbsolutePath().toString());
    }
    output.print(
        variables,
        _ ->
            variables
                .propertyStream()
                .map(each -> "export " + each.getKey() + "=" + quote(each.getValue().asString()))
                .collect(Collectors.joining("\n")));
    return 0;
  }

  private static String quote(String text) {
    return "'" + text.replace("'", "'\\''") + "'";
  }
}
