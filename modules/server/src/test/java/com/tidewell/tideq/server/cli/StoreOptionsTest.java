package com.tidewell.tideq.server.cli;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import com.tidewell.tideq.simkit.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The environment's variables, which only a process of its own can be given. */
class StoreOptionsTest {
  private static final InetSocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);

  @TempDir private Path dir;
  private final List<HttpServer> servers = new ArrayList<>();

  /** Prints what the store holds. It calls only an endpoint that it was given. */
  static final class Lister {
    private Lister() {}

    static void main() {
      var place = new StoreOptions().placeAt("s3://vault");
      try (var store = place.open()) {
        System.out.println(place.endpoint().isEmpty() ? "It would call AWS" : store.list(""));
      } catch (IOException e) {
        System.out.println(e.getMessage());
      }
    }
  }

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  @KnownBug("A backup ignores `AWS_ENDPOINT_URL`, and calls AWS")
  void theEndpointOfAllServicesIsTheStoresToo() throws Exception {
    String store = serve(HttpServer.create(LOOPBACK, 0), "direct");

    assertThat(list(Map.of("AWS_ENDPOINT_URL", "http://" + store))).contains("[direct]");
  }

  @Test
  @KnownBug("A backup misreads some forms of `NO_PROXY`")
  void aStoreIsExemptFromTheProxyAsAnImportsSourceIs() throws Exception {
    String store = serve(HttpServer.create(LOOPBACK, 0), "direct");
    String proxy = serve(HttpServer.create(LOOPBACK, 0), "proxied");
    var environment =
        Map.of(
            "AWS_ENDPOINT_URL_S3", "http://" + store,
            "HTTP_PROXY", "http://" + proxy,
            "NO_PROXY", store);

    assertThat(list(environment)).contains("[direct]");
  }

  @Test
  @KnownBug("A backup cannot be told of a store's private authority")
  void theStoresAuthorityIsTakenFromTheBundle() throws Exception {
    String keytool = "-keystore keys.p12 -storepass secret -alias store ";
    var _ =
        run("keytool", keytool + "-genkeypair -keyalg EC -dname CN=store -ext san=ip:127.0.0.1");
    var _ = run("keytool", keytool + "-exportcert -rfc -file authority.pem");
    char[] password = "secret".toCharArray();
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(KeyStore.getInstance(dir.resolve("keys.p12").toFile(), password), password);
    var tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
    var server = HttpsServer.create(LOOPBACK, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    String store = "https://" + serve(server, "direct");

    assertThat(list(Map.of("AWS_ENDPOINT_URL_S3", store, "AWS_CA_BUNDLE", "authority.pem")))
        .contains("[direct]");
  }

  /** It lists one object of that name. Gives its host and port. */
  private String serve(HttpServer server, String name) {
    byte[] listing =
        "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>"
            .formatted(name)
            .getBytes(UTF_8);
    server.createContext(
        "/",
        call -> {
          try (call) {
            call.sendResponseHeaders(200, listing.length);
            call.getResponseBody().write(listing);
          }
        });
    server.start();
    servers.add(server);
    return "127.0.0.1:" + server.getAddress().getPort();
  }

  private String list(Map<String, String> environment) throws Exception {
    return run("java", Lister.class.getName(), environment);
  }

  private String run(String tool, String arguments) throws Exception {
    return run(tool, arguments, Map.of());
  }

  private String run(String tool, String arguments, Map<String, String> environment)
      throws Exception {
    var output = dir.resolve("output");
    var builder =
        new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", tool).toString())
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    builder.command().addAll(Splitter.on(' ').splitToList(arguments));
    var variables = builder.environment();
    variables.clear();
    variables.putAll(environment);
    variables.put("CLASSPATH", System.getProperty("java.class.path"));
    variables.put("AWS_ACCESS_KEY_ID", "key");
    variables.put("AWS_SECRET_ACCESS_KEY", "secret");
    variables.put("AWS_EC2_METADATA_DISABLED", "true");
    verify(builder.start().waitFor() == 0, "%s fails: %s", tool, Files.readString(output));
    return Files.readString(output);
  }
}
