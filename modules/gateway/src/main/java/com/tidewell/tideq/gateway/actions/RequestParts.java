package com.tidewell.tideq.gateway.actions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.gateway.actions.message.Workspace;
import com.tidewell.tideq.gateway.auth.Service;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Protocol;
import com.tidewell.tideq.gateway.wire.Slice;
import java.util.regex.Pattern;

/** Finds a request's parameters, action and queue in its bytes. Each is a view that is reused. */
final class RequestParts {
  private static final String QUEUE_URL = "QueueUrl";
  private static final Pattern ACTION = Pattern.compile("(?:^|&)Action=(\\w{1,64})(?:&|$)");

  /** Room for the longest web identity token. */
  static final int MOST_GUESSED_BYTES = 24 << 10;

  private RequestParts() {}

  static Params params(HttpCall http, Protocol protocol, Workspace workspace) {
    var body = workspace.text.set(http.bodyArray(), 0, http.bodyLength());
    if (protocol == Protocol.JSON) return workspace.parser.readJson(body);
    if (protocol == Protocol.CBOR) return workspace.parser.readCbor(body);
    var head = http.headers();
    var query = view(head, head.queryStart(), head.queryEnd(), workspace.otherText);
    return protocol == Protocol.QUERY
        ? workspace.parser.readQuery(query, body)
        : workspace.parser.readSnsQuery(query, body);
  }

  /** In JSON the service, a dot and the action; in the others the action alone. */
  static Slice target(RequestHead head, Protocol protocol, Params parsed, Slice into) {
    if (protocol == Protocol.JSON) return targetHeader(head, into);
    return protocol == Protocol.CBOR
        ? view(head, head.pathStart() + Protocol.CBOR_PATH.length(), head.pathEnd(), into)
        : parsed.text("Action", into);
  }

  /** For a request that cannot be verified, and so is not parsed. */
  static String guessTarget(HttpCall http, Service service) {
    if (http.headers().has(Header.X_AMZ_TARGET)) return http.headers().getAll(Header.X_AMZ_TARGET);
    int length = Math.min(http.bodyLength(), MOST_GUESSED_BYTES);
    var action = ACTION.matcher(new String(http.bodyArray(), 0, length, ISO_8859_1));
    return action.find() ? service.target() + "." + action.group(1) : "";
  }

  static Slice targetHeader(RequestHead head, Slice into) {
    return view(head, head.start(Header.X_AMZ_TARGET), head.end(Header.X_AMZ_TARGET), into);
  }

  /** A request names its queue by a parameter, or else by its path. */
  static Slice queueUrl(RequestHead head, Params parsed, Slice into) {
    boolean byPath = head.pathEnd() - head.pathStart() > 1 && !parsed.has(QUEUE_URL);
    if (!byPath) return parsed.text(QUEUE_URL, into);
    return head.hasNormalPath()
        ? view(head, head.pathStart(), head.pathEnd(), into)
        : Slice.utf8(head.normalPath());
  }

  private static Slice view(RequestHead head, int start, int end, Slice into) {
    return into.set(head.array(), start, end - start);
  }
}
