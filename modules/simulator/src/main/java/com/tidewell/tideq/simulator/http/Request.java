package com.tidewell.tideq.simulator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.gateway.Gateway;
import java.net.URLEncoder;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import java.util.TreeMap;

/** What a call asks for, and who asks. Each attempt signs it anew. */
record Request(
    AccessKey key, String service, String action, Map<String, String> headers, String body) {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  static Request sqs(AccessKey key, String action, String... namesAndValues) {
    return form(key, "sqs", action, namesAndValues);
  }

  static Request sns(AccessKey key, String action, String... namesAndValues) {
    return form(key, "sns", action, namesAndValues);
  }

  static Request sts(AccessKey key, String action, String... namesAndValues) {
    return form(key, "sts", action, namesAndValues);
  }

  static Request iam(AccessKey key, String action, String... namesAndValues) {
    return form(key, "iam", action, namesAndValues);
  }

  static Request admin(String action, String json) {
    var headers =
        Map.of(
            "content-type", "application/x-amz-json-1.0", "x-amz-target", "TideqAdmin." + action);
    return new Request(Gateway.adminKey(Gateways.SECRET), "sqs", action, headers, json);
  }

  Request with(String... namesAndValues) {
    var form = new StringBuilder(body);
    for (int i = 0; i < namesAndValues.length; i += 2)
      form.append("&" + namesAndValues[i] + "=" + URLEncoder.encode(namesAndValues[i + 1], UTF_8));
    return new Request(key, service, action, headers, form.toString());
  }

  Request withHeader(String name, String value) {
    var more = new TreeMap<>(headers);
    more.put(name, value);
    return new Request(key, service, action, more, body);
  }

  /** The whole of an HTTP request. The headers' names are in lower case. */
  String signed(long wallMillis, Map<String, String> moreHeaders) {
    String time = TIME.format(Instant.ofEpochMilli(wallMillis));
    var all = new TreeMap<>(headers);
    all.putAll(moreHeaders);
    all.put("host", "node.test");
    all.put("x-amz-date", time);
    var lines = new StringBuilder();
    all.forEach((name, value) -> lines.append(name + ":" + value + "\n"));
    String names = String.join(";", all.keySet());
    String canonical = "POST\n/\n\n" + lines + "\n" + names + "\n" + sha256(body);
    String scope = time.substring(0, 8) + "/eu-west-1/" + service + "/aws4_request";
    byte[] secret = ("AWS4" + key.secret()).getBytes(UTF_8);
    for (String part : Splitter.on('/').split(scope)) secret = hmac(secret, part).asBytes();
    var signature =
        hmac(secret, String.join("\n", "AWS4-HMAC-SHA256", time, scope, sha256(canonical)));
    return "POST / HTTP/1.1\n%sAuthorization: AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s\nContent-Length: %s\n\n"
            .formatted(lines, key.id(), scope, names, signature, body.length())
            .replace("\n", "\r\n")
        + body;
  }

  private static Request form(AccessKey key, String service, String action, String... pairs) {
    var headers = Map.of("content-type", "application/x-www-form-urlencoded");
    return new Request(key, service, action, headers, "Action=" + action).with(pairs);
  }

  private static String sha256(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString();
  }

  private static HashCode hmac(byte[] key, String text) {
    return Hashing.hmacSha256(key).hashString(text, UTF_8);
  }
}
