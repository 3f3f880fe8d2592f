package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Endpoints;
import com.tidewell.tideq.client.Trust;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.transfer.RemoteQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A queue outside this cluster, under the key that the AWS CLI's variables give. */
final class OtherEndpoint {
  private static final Pattern URL =
      Pattern.compile("(https?://([A-Za-z0-9.-]+|\\[[\\p{XDigit}:]+])(:\\d{1,5})?)/\\S+");

  /** As in {@code sqs.REGION.amazonaws.com}, and the older {@code REGION.queue.amazonaws.com}. */
  private static final Pattern REGION =
      Pattern.compile(
          "(?<=\\bsqs\\.|\\bsqs-fips\\.)REGION(?=\\.)|\\bREGION(?=\\.queue\\.)"
              .replace("REGION", "[a-z]{2,4}(-[a-z]+)+-\\d+"));

  /** The older form's host for us-east-1. */
  private static final String FIRST_HOST = "://queue.amazonaws.com";

  private OtherEndpoint() {}

  static boolean isUrl(String place) {
    return place.contains("://");
  }

  static RemoteQueue queueAt(String url) throws IOException {
    var parts = URL.matcher(url);
    UserException.require(
        parts.matches(), "a queue's URL looks like https://queues.example.com/123456789012/jobs");
    var endpoint = Endpoints.parse(parts.group(1));
    var key = key(url, System.getenv());
    String authority = System.getenv("AWS_CA_BUNDLE");
    var trust = new Trust(authority == null ? null : Files.readString(Path.of(authority)));
    var proxy = ProxyVariables.proxyFor(endpoint, System.getenv());
    return new RemoteQueue(
        url,
        key,
        () -> new BlockingClient(List.of(endpoint), trust, TransferCommand.CALL_TIMEOUT, proxy));
  }

  private static Credentials key(String url, Map<String, String> environment) {
    String accessKey = environment.get("AWS_ACCESS_KEY_ID");
    String secretKey = environment.get("AWS_SECRET_ACCESS_KEY");
    if (accessKey == null || secretKey == null)
      throw new UserException("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for " + url);
    String token = environment.getOrDefault("AWS_SESSION_TOKEN", "");
    return new Credentials(accessKey, secretKey, region(url, environment), token);
  }

  static String region(String url, Map<String, String> environment) {
    if (url.contains(FIRST_HOST)) return "us-east-1";
    var named = REGION.matcher(url);
    return named.find() ? named.group() : regionIn(environment);
  }

  /** Compose and CI runners pass on a variable that nobody has set as an empty one. */
  static String regionIn(Map<String, String> environment) {
    return Stream.of("AWS_REGION", "AWS_DEFAULT_REGION")
        .map(name -> environment.getOrDefault(name, ""))
        .filter(region -> !region.isEmpty())
        .findFirst()
        .orElse(Credentials.DEFAULT_REGION);
  }
}
