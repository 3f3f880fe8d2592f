package com.tidewell.tideq.server.monitor;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.http.Response;

/** Ends a scrape with a status and a line for the person who set it up. */
final class ScrapeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;

  ScrapeException(int status, String message) {
    super(message, null, false, false);
    this.status = status;
  }

  static ScrapeException needsToken(String command) {
    return new ScrapeException(401, "This needs the bearer token that " + command + " prints.");
  }

  Response response() {
    String challenge = status == 401 ? "WWW-Authenticate: Bearer\r\n" : "";
    return Response.of(status, Response.PLAIN_TEXT + challenge, Bytes.utf8(getMessage() + "\n"));
  }
}
