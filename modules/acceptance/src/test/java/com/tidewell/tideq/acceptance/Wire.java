package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.gateway.actions.Actions;
import com.tidewell.tideq.gateway.wire.Members;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Makes one attempt at any action, such as {@code SNS.Publish}, in either protocol. */
final class Wire implements AutoCloseable {
  private static final Map<String, String> TARGETS =
      Map.of(
          "SQS",
          "AmazonSQS",
          "SNS",
          "AmazonSNS",
          "STS",
          "AWSSecurityTokenService",
          "IAM",
          "AWSIdentityManagementV20100508",
          "Monitoring",
          "GraniteServiceVersion20100801",
          "Admin",
          "TideqAdmin");
  private static final Pattern CODE =
      Pattern.compile("(?:\"__type\":\"[^\"#]*#|\"Code\":\"|<Code>)([\\w.]+)");

  enum Protocol {
    JSON,
    QUERY
  }

  record Answer(int status, String body) {
    /** That of the call's error or of a batch's first, or else empty. */
    String code() {
      var code = CODE.matcher(body);
      return code.find() ? code.group(1) : status == 200 ? "" : "HTTP " + status;
    }

    JsonNode json() {
      return JsonMapper.shared().readTree(body);
    }
  }

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final URI endpoint;

  Wire(URI endpoint) {
    this.endpoint = endpoint;
  }

  /** From the tables by which a node finds them. */
  static List<String> servedActions() {
    return Actions.targets().stream().map(Wire::shortName).toList();
  }

  /** Those that one of our own actions declares. */
  static Map<String, Members.Shape> declaredMembers(String action) {
    int dot = action.indexOf('.');
    var members = Actions.membersOf(TARGETS.get(action.substring(0, dot)) + action.substring(dot));
    return members == null ? Map.of() : members.shapes();
  }

  private static String shortName(String target) {
    for (var each : TARGETS.entrySet()) {
      if (target.startsWith(each.getValue() + "."))
        return target.replace(each.getValue(), each.getKey());
    }
    return target;
  }

  /** Reads JSON that has single quotes. */
  static JsonNode json(String text) {
    return JsonMapper.shared().readTree(text.replace('\'', '"'));
  }

  Answer call(
      Protocol protocol, Credentials key, String action, JsonNode request, String... headers) {
    return prepare(protocol, key, action, request, headers).get();
  }

  /** Gives what sends the very same bytes each time, as a proxy repeats them. */
  Supplier<Answer> prepare(
      Protocol protocol, Credentials key, String action, JsonNode request, String... headers) {
    String service = action.substring(0, action.indexOf('.'));
    String name = action.substring(service.length() + 1);
    var head = SdkHttpRequest.builder().uri(endpoint).method(SdkHttpMethod.POST);
    for (int i = 0; i < headers.length; i += 2) head.putHeader(headers[i], headers[i + 1]);
    String signedFor = "sqs";
    String body;
    if (protocol == Protocol.JSON) {
      head.putHeader("Content-Type", "application/x-amz-json-1.0");
      head.putHeader("X-Amz-Target", TARGETS.get(service) + "." + name);
      body = request.toString();
    } else {
      head.putHeader("Content-Type", "application/x-www-form-urlencoded");
      signedFor = service.toLowerCase(Locale.ROOT);
      var form = new Form(service.equals("SQS"), name, new StringBuilder("Action=" + name));
      form.addMembers("", request);
      body = form.text.toString();
    }
    return sign(head.build(), signedFor, key, body.getBytes(UTF_8));
  }

  private Supplier<Answer> sign(SdkHttpRequest head, String service, Credentials key, byte[] body) {
    var signed =
        AwsV4HttpSigner.create()
            .sign(r ->
                r.identity(AwsBasicCredentials.create(key.accessKey(), key.secretKey()))
                    .request(head)
                    .payload(ContentStreamProvider.fromByteArrayUnsafe(body))
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, service)
                    .putProperty(AwsV4HttpSigner.REGION_NAME, "us-east-1"));
    var request =
        HttpRequest.newBuilder(endpoint)
            .timeout(Duration.ofMinutes(1))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    signed
        .request()
        .forEachHeader((name, values) -> {
          if (!name.equals("Host")) request.header(name, values.getFirst());
        });
    return () -> {
      var response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
      return new Answer(response.statusCode(), response.body());
    };
  }

  @Override
  public void close() {
    http.close();
  }

  /** Flattens a request as the SDKs do. SQS names a collection by its item, and SNS does not. */
  private record Form(boolean isSqs, String action, StringBuilder text) {
    void addMembers(String prefix, JsonNode structure) {
      structure.forEachEntry((name, value) -> {
        if (value.isArray()) addList(prefix + (isSqs ? itemOf(name) : name + ".member"), value);
        else if (name.startsWith("Metric")) add(prefix + name, value);
        else if (value.isObject()) addMap(prefix + (isSqs ? itemOf(name) : name + ".entry"), value);
        else add(prefix + name, value);
      });
    }

    private void addList(String path, JsonNode list) {
      for (int i = 0; i < list.size(); i++) add(path + "." + (i + 1), list.get(i));
    }

    private void addMap(String path, JsonNode map) {
      boolean isLowerCase = path.equals("Attributes.entry");
      String key = isLowerCase ? ".key" : path.equals("Tag") ? ".Key" : ".Name";
      int number = 0;
      for (var entry : map.properties()) {
        number++;
        add(path + "." + number + key, entry.getKey());
        add(path + "." + number + (isLowerCase ? ".value" : ".Value"), entry.getValue());
      }
    }

    private void add(String path, JsonNode value) {
      if (value.isObject()) addMembers(path + ".", value);
      else add(path, value.asString());
    }

    private void add(String path, String value) {
      text.append('&').append(path).append('=').append(URLEncoder.encode(value, UTF_8));
    }

    private String itemOf(String collection) {
      return switch (collection) {
        case "Entries" -> action + "RequestEntry";
        case "tags" -> "Tag";
        case "Actions" -> "ActionName";
        default -> collection.substring(0, collection.length() - 1);
      };
    }
  }
}
