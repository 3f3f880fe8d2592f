package com.tidewell.tideq.server.cli;

import java.nio.file.Files;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "env",
    description = "Point AWS SDKs and the AWS CLI at the cluster: eval \"$$(tideq env)\"")
final class EnvCommand extends Subcommand implements Runnable {
  @Mixin private Output output = new Output();

  @Override
  public void run() {
    var key = TenantSession.key(tideq());
    var given = TenantSession.endpointFromEnvironment();
    var endpoint = given.orElseGet(() -> tideq().cluster().endpoints().getFirst());
    var variables =
        JsonMapper.shared()
            .createObjectNode()
            .put("AWS_ENDPOINT_URL", endpoint.toString())
            .put("AWS_ACCESS_KEY_ID", key.accessKey())
            .put("AWS_SECRET_ACCESS_KEY", key.secretKey())
            .put("AWS_REGION", "us-east-1")
            .put("AWS_DEFAULT_REGION", "us-east-1");
    var authority = tideq().clusterFile().toAbsolutePath().resolveSibling("ca.pem");
    if (given.isEmpty() && endpoint.getScheme().equals("https") && Files.exists(authority)) {
      variables.put("AWS_CA_BUNDLE", authority.toString());
      variables.put("NODE_EXTRA_CA_CERTS", authority.toString());
    }
    output.print(
        variables,
        _ ->
            variables
                .propertyStream()
                .map(each -> "export " + each.getKey() + "=" + quote(each.getValue().asString()))
                .collect(Collectors.joining("\n")));
  }

  private static String quote(String text) {
    return "'" + text.replace("'", "'\\''") + "'";
  }
}
