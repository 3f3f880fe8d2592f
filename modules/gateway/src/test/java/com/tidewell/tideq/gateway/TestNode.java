package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.encryption.PayloadCipher;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

/** A gateway over a fake cluster. Requests are signed by the AWS SDK, not by code of ours. */
final class TestNode {
  static final Bytes SECRET = Bytes.utf8("a secret for tests");

  final ManualLoop loop = new ManualLoop();
  final FakeCatalog catalog = new FakeCatalog(loop::wallMillis);
  final FakeTenants tenants = new FakeTenants();
  final FakeUsage usage = new FakeUsage();
  final FakeShards shards = new FakeShards(catalog);

  final FakeCalls calls = new FakeCalls(loop, shards);
  final Backend backend;
  final Gateway gateway;

  TestNode() {
    this(64 << 20);
  }

  TestNode(long maxHeldBytes) {
    this(new GatewaySettings(SECRET, null, maxHeldBytes, Integer.MAX_VALUE));
  }

  TestNode(GatewaySettings settings) {
    this(new Gateway(settings, (_, _) -> false, _ -> {}));
  }

  TestNode(Gateway gateway) {
    this(gateway, ClusterVersion.CURRENT);
  }

  static Bytes decrypted(Bytes payload) {
    var plain = new Encoder(0);
    new PayloadCipher(new Keyring(SECRET)).decrypt(new Decoder(payload), plain);
    return plain.toBytes();
  }

  TestNode(Gateway gateway, int version) {
    backend =
        new Backend(
            loop,
            calls,
            shards,
            catalog,
            tenants,
            catalog,
            usage,
            new Rates(() -> {}),
            new ClusterVersion(version));
    this.gateway = gateway;
    gateway.attach(backend);
  }

  /** It shares this one's budgets, and has queues of its own. */
  TestNode anotherLoop() {
    return new TestNode(gateway);
  }

  /** A connection. Requests are strings in which each character stands for a byte. */
  record Socket(EmbeddedChannel channel, FakeCalls calls) {
    @CanIgnoreReturnValue
    Socket write(String bytes) {
      if (channel.isOpen()) channel.writeInbound(Unpooled.copiedBuffer(bytes, ISO_8859_1));
      calls.deliver();
      return this;
    }

    @Nullable Answer read() {
      calls.deliver();
      ByteBuf response = channel.readOutbound();
      if (response == null) return null;
      var answer = Answer.parse(response.toString(UTF_8));
      response.release();
      return answer;
    }

    void close() {
      channel.finishAndReleaseAll();
    }
  }

  long clientAheadMillis;

  /** What requests are signed for. */
  String region = "eu-west-1";

  String service = "sqs";

  final List<Channel> movedAway = new ArrayList<>();

  Socket connect() {
    var channel = new EmbeddedChannel();
    serve(channel);
    return new Socket(channel, calls);
  }

  void serve(Channel channel) {
    if (!(channel instanceof EmbeddedChannel)) calls.later = channel.eventLoop();
    gateway.serve(channel, backend, () -> movedAway.add(channel));
  }

  @CanIgnoreReturnValue
  Answer exchange(String request) {
    var socket = connect().write(request);
    var answer = socket.read();
    socket.close();
    return answer;
  }

  /** Calls as the tenant. Single quotes in the JSON stand for double ones. */
  @CanIgnoreReturnValue
  Answer call(String action, String json, String... headers) {
    return exchange(request(action, json, headers));
  }

  String request(String action, String json, String... headers) {
    return request(FakeCatalog.TENANT, "AmazonSQS." + action, json, headers);
  }

  String request(AccessKey key, String target, String json, String... headers) {
    var head =
        head("/")
            .putHeader("X-Amz-Target", target)
            .putHeader("Content-Type", "application/x-amz-json-1.0");
    for (int i = 0; i < headers.length; i += 2) head.appendHeader(headers[i], headers[i + 1]);
    return sign(key, head, json.replace('\'', '"').getBytes(UTF_8));
  }

  Answer query(String form) {
    return exchange(sign(FakeCatalog.TENANT, head("/"), form.getBytes(UTF_8)));
  }

  static SdkHttpRequest.Builder head(String path) {
    return SdkHttpRequest.builder()
        .method(SdkHttpMethod.POST)
        .uri(URI.create("http://node.test" + path));
  }

  String sign(AccessKey key, SdkHttpRequest.Builder head, byte[] body) {
    if (head.firstMatchingHeader("Transfer-Encoding").isEmpty())
      head.putHeader("Content-Length", Integer.toString(body.length));
    var signed =
        AwsV4HttpSigner.create()
            .sign(request ->
                request
                    .identity(AwsCredentialsIdentity.create(key.id(), key.secret()))
                    .request(head.build())
                    .payload(ContentStreamProvider.fromByteArray(body))
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, service)
                    .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                    .putProperty(
                        AwsV4HttpSigner.SIGNING_CLOCK,
                        Clock.fixed(
                            Instant.ofEpochMilli(loop.wallMillis() + clientAheadMillis),
                            ZoneOffset.UTC)))
            .request();
    var text = new StringBuilder(signed.method() + " " + signed.encodedPath());
    signed.encodedQueryParameters().ifPresent(query -> text.append('?').append(query));
    text.append(" HTTP/1.1\r\n");
    signed.forEachHeader(
        (name, values) -> values.forEach(value -> text.append(name + ": " + value + "\r\n")));
    return text + "\r\n" + new String(body, ISO_8859_1);
  }
}
