package com.tidewell.tideq.gateway.federation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.tidewell.tideq.api.Role;
import com.tidewell.tideq.gateway.wire.SqsException;
import com.tidewell.tideq.simkit.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IssuersTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  private Issuers issuers = new Issuers();
  private final AtomicInteger fetches = new AtomicInteger();
  private volatile CompletableFuture<Boolean> answering = completedFuture(true);
  private volatile ECKey key;
  private volatile String oddKey = "";
  private long elapsedMillis;
  private final CompletableFuture<Boolean> isTrickling = new CompletableFuture<>();
  private volatile boolean trickles;
  private HttpServer provider;
  private Role role;

  @BeforeEach
  void startAProvider() throws Exception {
    key = newKey("first");
    provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String url = "http://localhost:" + provider.getAddress().getPort();
    role = new Role("app", url, "pod:*", "tideq", "", "");
    provider.createContext(
        "/",
        call -> {
          if (trickles) trickle(call);
          answering.join();
          fetches.incrementAndGet();
          String text =
              call.getRequestURI().getPath().equals("/keys")
                  ? new JWKSet(key).toString().replace("\"keys\":[", "\"keys\":[" + oddKey)
                  : "{\"issuer\":\"%1$s\",\"jwks_uri\":\"%1$s/keys\"}".formatted(url);
          call.sendResponseHeaders(200, text.length());
          call.getResponseBody().write(text.getBytes(UTF_8));
          call.close();
        });
    provider.start();
  }

  private void trickle(HttpExchange call) throws IOException {
    call.sendResponseHeaders(200, 0);
    while (!answering.isDone()) {
      call.getResponseBody().write(' ');
      call.getResponseBody().flush();
      isTrickling.complete(true);
      Uninterruptibles.sleepUninterruptibly(100, MILLISECONDS);
    }
  }

  @AfterEach
  void stopIt() {
    answering.complete(true);
    provider.stop(0);
  }

  @Test
  void onlyItsOwnIssuerSubjectAndAudienceSuitARole() throws Exception {
    assertThat(signed(claims(), key).claims(role)).isTrue();
    for (var other :
        List.of(
            claims().issuer(role.issuer() + "/"),
            claims().subject("pod"),
            claims().subject(null),
            claims().audience("another"))) assertThat(signed(other, key).claims(role)).isFalse();
  }

  @Test
  void aTokenIsValidOnlyInItsTime() throws Exception {
    assertThat(outcome(signed(claims(), key))).isEmpty();
    assertThat(outcome(signed(claims().expirationTime(at(-61)), key)))
        .isEqualTo("ExpiredTokenException");
    assertThat(outcome(signed(claims().expirationTime(null), key)))
        .isEqualTo("InvalidIdentityToken");
    assertThat(outcome(signed(claims().notBeforeTime(at(61)), key)))
        .isEqualTo("InvalidIdentityToken");
  }

  @Test
  void aTokenThatItsIssuerHasNotSignedIsRefused() throws Exception {
    var publicKeyAsSecret = new MACSigner(key.toECPublicKey().getEncoded());

    assertThat(outcome(signed(claims(), newKey("first")))).isEqualTo("InvalidIdentityToken");
    assertThat(outcome(signed(claims(), JWSAlgorithm.HS256, "first", publicKeyAsSecret)))
        .isEqualTo("InvalidIdentityToken");
    assertThatThrownBy(() -> IdentityToken.parse(new PlainJWT(claims().build()).serialize()))
        .hasMessageContaining("not a signed");
  }

  @Test
  void aNewKeyIsFetchedButMadeUpOnesDoNotFloodTheIssuer() throws Exception {
    assertThat(outcome(signed(claims(), key))).isEmpty();
    key = newKey("second");
    assertThat(outcome(signed(claims(), key))).isEmpty();

    for (int i = 0; i < 50; i++)
      assertThat(outcome(signed(claims(), newKey("guess " + i)))).isEqualTo("InvalidIdentityToken");

    assertThat(fetches.get()).isLessThan(20);
  }

  @Test
  void knownKeysServeWhileTheIssuerIsDownAndANewNodeSaysThatItIs() throws Exception {
    var token = signed(claims(), key);
    assertThat(outcome(token)).isEmpty();
    provider.stop(0);

    assertThat(outcome(token)).isEmpty();
    assertThatThrownBy(() ->
            new Issuers().verify(token, role, 1, NOW_MILLIS, elapsedMillis, Runnable::run).join())
        .hasMessageContaining("could not be fetched");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'kty':'EC','crv':'BP-256','x':'AQ','y':'AQ'}",
        "{'kty':'RSA','n':'AQ','e':'AQAB','key_ops':['verify','juggle']}",
        "{'kty':'RSA','kid':'second','n':'AQ','e':'AQAB'}",
        "null",
        "7"
      })
  void anOddKeyIsSkippedAndAWithdrawnOneBesideItIsDropped(String odd) throws Exception {
    var old = signed(claims(), key);
    assertThat(outcome(old)).isEmpty();

    key = newKey("second");
    oddKey = odd.replace('\'', '"') + ",";

    assertThat(outcome(signed(claims(), key))).isEmpty();
    assertThat(outcome(old)).isEqualTo("InvalidIdentityToken");
  }

  @Test
  void aThumbprintThatTheIssuersKeyLacksDoesNoHarm() throws Exception {
    var header =
        new JWSHeader.Builder(JWSAlgorithm.ES256)
            .keyID("first")
            .x509CertSHA256Thumbprint(Base64URL.encode(new byte[32]));
    var jwt = new SignedJWT(header.build(), claims().build());
    jwt.sign(new ECDSASigner(key));

    assertThat(outcome(IdentityToken.parse(jwt.serialize()))).isEmpty();
  }

  @Test
  void aNewKeyThatCannotBeFetchedIsNotCalledFalse() throws Exception {
    assertThat(outcome(signed(claims(), key))).isEmpty();
    provider.stop(0);

    for (int i = 0; i < 3; i++)
      assertThat(outcome(signed(claims(), newKey("second")))).isEqualTo("IDPCommunicationError");
  }

  @Test
  void keysAgeByTheMonotonicClock() throws Exception {
    var old = signed(claims(), key);
    assertThat(outcome(old)).isEmpty();
    key = newKey("second");
    var next = signed(claims(), key);

    elapsedMillis += 5 * 60_000;
    assertThat(outcome(old)).isEqualTo("InvalidIdentityToken");

    provider.stop(0);
    elapsedMillis += 23 * 3_600_000;
    assertThat(outcome(next)).isEmpty();
    elapsedMillis += 2 * 3_600_000;
    assertThat(outcome(next)).isEqualTo("IDPCommunicationError");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWithdrawnKeyIsRefusedDuringAFetchToo(boolean failedLongAgo) throws Exception {
    var old = signed(claims(), key);
    assertThat(outcome(old)).isEmpty();
    elapsedMillis += 5 * 60_000;
    if (failedLongAgo) {
      oddKey = "}";
      assertThat(outcome(old)).isEmpty();
      oddKey = "";
    }
    key = newKey("second");
    elapsedMillis += 5 * 60_000;

    answering = new CompletableFuture<Boolean>().completeOnTimeout(true, 300, MILLISECONDS);
    var burst = IntStream.range(0, 20).mapToObj(_ -> laterOutcome(old)).toList();

    assertThat(burst).map(CompletableFuture::join).containsOnly("InvalidIdentityToken");
  }

  @Test
  void anIssuerWhoseAnswerTricklesCountsAsDown() throws Exception {
    var token = signed(claims(), key);
    assertThat(outcome(token)).isEmpty();
    elapsedMillis += 5 * 60_000;
    answering = new CompletableFuture<>();
    trickles = true;
    var _ = laterOutcome(token);
    isTrickling.join();

    elapsedMillis += 8_000;

    assertThat(laterOutcome(token).get(10_000, MILLISECONDS)).isEmpty();
  }

  @Test
  @KnownBug("A node that restarts while a role's issuer is down refuses its tokens")
  void knownKeysOutlastARestart() throws Exception {
    var token = signed(claims(), key);
    assertThat(outcome(token)).isEmpty();
    provider.stop(0);

    issuers = new Issuers();

    assertThat(outcome(token)).isEmpty();
  }

  @Test
  void onlySoManyOfATenantsTokensWaitForAnIssuerThatHangs() throws Exception {
    answering = new CompletableFuture<>();
    var token = signed(claims(), key);
    var waiting =
        IntStream.range(0, 64)
            .mapToObj(_ -> issuers.verify(token, role, 1, NOW_MILLIS, elapsedMillis, Runnable::run))
            .toList();

    assertThat(outcome(token)).isEqualTo("ServiceUnavailable");
    answering.complete(true);
    waiting.forEach(CompletableFuture::join);
    assertThat(outcome(token)).isEmpty();
  }

  private String outcome(IdentityToken token) {
    return laterOutcome(token).join();
  }

  private CompletableFuture<String> laterOutcome(IdentityToken token) {
    return completedFuture(token)
        .thenCompose(_ -> issuers.verify(token, role, 1, NOW_MILLIS, elapsedMillis, Runnable::run))
        .handle((_, failure) ->
            failure == null ? "" : ((SqsException) failure.getCause()).error().code());
  }

  private JWTClaimsSet.Builder claims() {
    return new JWTClaimsSet.Builder()
        .issuer(role.issuer())
        .subject("pod:api")
        .audience("tideq")
        .expirationTime(at(600));
  }

  private static Date at(int seconds) {
    return Date.from(Instant.ofEpochMilli(NOW_MILLIS).plusSeconds(seconds));
  }

  private static ECKey newKey(String id) throws JOSEException {
    return new ECKeyGenerator(Curve.P_256).keyID(id).generate();
  }

  private static IdentityToken signed(JWTClaimsSet.Builder claims, ECKey by) throws JOSEException {
    return signed(claims, JWSAlgorithm.ES256, by.getKeyID(), new ECDSASigner(by));
  }

  private static IdentityToken signed(
      JWTClaimsSet.Builder claims, JWSAlgorithm algorithm, String keyId, JWSSigner signer)
      throws JOSEException {
    var jwt = new SignedJWT(new JWSHeader.Builder(algorithm).keyID(keyId).build(), claims.build());
    jwt.sign(signer);
    return IdentityToken.parse(jwt.serialize());
  }
}
