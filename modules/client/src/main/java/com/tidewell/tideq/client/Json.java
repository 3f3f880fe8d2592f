package com.tidewell.tideq.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** This package's JSON settings. */
final class Json {
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .changeDefaultPropertyInclusion(
              value -> value.withValueInclusion(JsonInclude.Include.NON_NULL))
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private Json() {}

  /** A top-level string, or "" if there is none: a proxy's error page need not be JSON. */
  static String member(byte[] body, String name) {
    try {
      return MAPPER.readTree(body).path(name).asString("");
    } catch (JacksonException _) {
      return "";
    }
  }
}
