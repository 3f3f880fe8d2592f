package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One HTTP response. */
record Answer(int status, String head, String body) {
  private static final Pattern CODE = Pattern.compile("x-amzn-query-error: ([^;]+);");

  static Answer parse(String response) {
    int end = response.indexOf("\r\n\r\n");
    return new Answer(
        Integer.parseInt(response.substring(9, 12)),
        response.substring(0, end),
        response.substring(end + 4));
  }

  /** The error's code, or empty after a success. */
  String code() {
    var code = CODE.matcher(head);
    return code.find() ? code.group(1) : "";
  }

  JsonNode json() {
    assertThat(status).as(body).isEqualTo(200);
    return JsonMapper.shared().readTree(body);
  }

  String text(String pointer) {
    return json().requiredAt(pointer).asString();
  }
}
