package com.tidewell.tideq.simulator.http;

import java.util.List;
import java.util.regex.Pattern;

/** An HTTP answer, or the lack of one. */
record Response(int status, String text) {
  /** No node took the connection, so nothing has happened. */
  static final Response UNSENT = new Response(-1, "");

  static final Response BROKEN = new Response(0, "");

  static Response parse(String text) {
    return new Response(Integer.parseInt(text.substring(9, 12)), text);
  }

  boolean isSuccess() {
    return status == 200;
  }

  boolean isRefusal() {
    return status / 100 == 4;
  }

  /** "A node over 15 minutes off refuses signatures", and SDKs then try again. */
  boolean blamesTheClock() {
    return isRefusal() && text.contains("Signature expired");
  }

  boolean didNothing() {
    return isRefusal() || equals(UNSENT);
  }

  String body() {
    return text.substring(text.indexOf("\r\n\r\n") + 4);
  }

  String code() {
    return first("Code");
  }

  /** Empty if there is none. */
  String first(String field) {
    return all(field).stream().findFirst().orElse("");
  }

  /** The texts of that name, in XML or in JSON. */
  List<String> all(String field) {
    return Pattern.compile("(?:<" + field + ">|\"" + field + "\":\")([^<\"]*)")
        .matcher(text)
        .results()
        .map(found -> found.group(1))
        .toList();
  }

  /** Without what a gateway draws from the system's random source. */
  @Override
  public String toString() {
    if (status <= 0) return equals(UNSENT) ? "unsent" : "broken";
    return status + " " + (isSuccess() ? all("MessageId") : code() + ": " + first("Message"));
  }
}
