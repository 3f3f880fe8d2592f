package com.tidewell.tideq.gateway.auth;

import static com.tidewell.tideq.gateway.wire.Protocol.CBOR;
import static com.tidewell.tideq.gateway.wire.Protocol.JSON;
import static com.tidewell.tideq.gateway.wire.Protocol.QUERY;
import static com.tidewell.tideq.gateway.wire.Protocol.SNS_QUERY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.wire.Protocol;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The services of AWS that a request can be signed for. They share one endpoint. */
public enum Service {
  SQS("sqs", "AmazonSQS", QUERY),
  STS("sts", "AWSSecurityTokenService", QUERY),
  SNS("sns", "AmazonSNS", SNS_QUERY),
  IAM("iam", "AWSIdentityManagementV20100508", SNS_QUERY),
  CLOUDWATCH("monitoring", "GraniteServiceVersion20100801", SNS_QUERY, CBOR);

  private static final Service[] ALL = values();

  private final String signingName;
  private final String target;
  private final ImmutableSet<Protocol> protocols;

  @SuppressWarnings("ImmutableEnumChecker") // It is private, and never written.
  private final byte[] scopeEnd;

  Service(String signingName, String target, Protocol... besideJson) {
    this.signingName = signingName;
    this.target = target;
    protocols = Sets.immutableEnumSet(JSON, besideJson);
    scopeEnd = ("/" + signingName + "/aws4_request").getBytes(ISO_8859_1);
  }

  public String signingName() {
    return signingName;
  }

  /** What stands before the dot in the full name of one of its actions. */
  public String target() {
    return target;
  }

  public boolean takes(Protocol protocol) {
    return protocols.contains(protocol);
  }

  /** That of a request for this service, which need not be one that it {@link #takes}. */
  public Protocol protocolOf(RequestHead head) {
    var protocol = Protocol.of(head);
    return protocol == QUERY && takes(SNS_QUERY) ? SNS_QUERY : protocol;
  }

  /** Whether they may have far more values than others, and lie deeper. */
  public boolean hasLargeRequests() {
    return this == CLOUDWATCH;
  }

  /** The one that this part of a head ends with, as a credential's scope does. */
  static @Nullable Service ending(RequestHead head, int start, int end) {
    for (var service : ALL) {
      int from = end - service.scopeEnd.length;
      if (from >= start && head.is(from, end, service.scopeEnd)) return service;
    }
    return null;
  }

  /** Whether a request is meant for it, by a head that may not have been checked. */
  public boolean isNamedIn(RequestHead head) {
    return head.has(Header.X_AMZ_TARGET)
        ? head.getAll(Header.X_AMZ_TARGET).startsWith(target + ".")
        : credentialsIn(head).contains(new String(scopeEnd, ISO_8859_1));
  }

  private static String credentialsIn(RequestHead head) {
    if (head.has(Header.AUTHORIZATION)) return head.getAll(Header.AUTHORIZATION);
    int length = head.queryEnd() - head.queryStart();
    return length <= 0
        ? ""
        : new String(head.array(), head.queryStart(), length, ISO_8859_1).replaceAll("%2[fF]", "/");
  }

  static String signingNames() {
    return Stream.of(ALL).map(service -> service.signingName).collect(Collectors.joining(", "));
  }

  /** Of what follows the region in a scope. */
  int scopeEndLength() {
    return scopeEnd.length;
  }
}
