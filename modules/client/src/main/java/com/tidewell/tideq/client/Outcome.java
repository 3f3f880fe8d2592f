package com.tidewell.tideq.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** How one attempt ended. */
public sealed interface Outcome {
  /** Whether an AWS SDK would try again. */
  default boolean isRetryable() {
    return true;
  }

  /** False only if the attempt certainly did nothing. */
  default boolean mayHaveTakenEffect() {
    return switch (this) {
      case Answered answer -> answer.status() < 300 || answer.status() >= 500;
      case NeverSent _ -> false;
      case Unknown _ -> true;
    };
  }

  /** A short name to count outcomes by, such as {@code 400 QueueDoesNotExist}. */
  String label();

  /**
   * The server answered. A 5xx status does not mean that the call had no effect.
   *
   * @param errorCode the error's JSON shape without its namespace, such as {@code
   *     QueueDoesNotExist}; empty on success or if the body names none
   * @param leader the endpoint of the node that the call was forwarded to, if the answer names it
   * @param leaderId that node's ID, 0 for a wide queue, or {@link #NO_ID} if the answer has none
   * @param viaId the node that a balancer gave the call to, if it says so in {@code Tideq-Via}
   */
  @SuppressWarnings("ArrayRecordComponent") // Bodies are handed over, never compared or copied.
  record Answered(
      int status, String errorCode, byte[] body, @Nullable String leader, int leaderId, int viaId)
      implements Outcome {
    public static final int NO_ID = -1;

    private static final Pattern XML_CODE = Pattern.compile("<.*?<Code>([^<]*)</Code>");

    public static Answered of(
        int status, byte[] body, @Nullable String leader, int leaderId, int viaId) {
      String type = status == 200 ? "" : errorType(body);
      return new Answered(
          status, type.substring(type.indexOf('#') + 1), body, leader, leaderId, viaId);
    }

    private static String errorType(byte[] body) {
      var code = XML_CODE.matcher(new String(body, UTF_8));
      return code.lookingAt() ? code.group(1) : Json.member(body, "__type");
    }

    public boolean isSuccess() {
      return status == 200;
    }

    /** The parsed body. */
    public JsonNode json() {
      return Json.MAPPER.readTree(body);
    }

    /** The server's explanation of an error, or an empty string. */
    public String errorMessage() {
      return Json.member(body, "message");
    }

    @Override
    public boolean isRetryable() {
      return switch (status) {
        case 408, 429, 500, 502, 503, 504 -> true;
        default -> errorCode.equals("RequestThrottled") || errorCode.startsWith("Throttling");
      };
    }

    @Override
    public String label() {
      return (status + " " + errorCode).strip();
    }

    @Override
    public String toString() {
      return isSuccess() ? label() : label() + ": " + errorMessage();
    }
  }

  /** No byte of the request left this process, so the call certainly had no effect. */
  record NeverSent(String reason) implements Outcome {
    @Override
    public String label() {
      return "never sent";
    }
  }

  /** The request was written and no answer came. It may have taken effect, or may yet. */
  record Unknown(String reason) implements Outcome {
    @Override
    public String label() {
      return "outcome unknown";
    }
  }
}
