package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.http.Response;
import io.netty.buffer.ByteBuf;

/** How a request is read and its answer written. */
public enum Protocol {
  JSON("application/x-amz-json-1.0", 2) {
    @Override
    public ApiRequest parse(HttpCall call) {
      String target = call.headers().get(TARGET, "");
      int dot = target.indexOf('.');
      return new ApiRequest(
          target.substring(0, Math.max(dot, 0)),
          target.substring(dot + 1),
          JsonReader.read(call.body()));
    }

    @Override
    void writeResult(ByteBuf buffer, String action, Result result, String requestId) {
      JsonOutput.write(buffer, result);
    }

    @Override
    void writeError(ByteBuf buffer, SqsException failure, String requestId) {
      JsonOutput.write(
          buffer,
          out -> {
            out.text("__type", failure.error().type());
            out.text("message", failure.getMessage());
          });
    }
  },

  QUERY("text/xml; charset=utf-8", 5) {
    @Override
    public ApiRequest parse(HttpCall call) {
      var params = QueryReader.read(call.query(), call.body());
      return new ApiRequest(ApiRequest.SQS, params.text("Action"), params);
    }

    @Override
    void writeResult(ByteBuf buffer, String action, Result result, String requestId) {
      XmlOutput.write(
          buffer,
          action + "Response",
          out -> {
            if (!result.equals(Result.NONE)) out.structure(action + "Result", result);
            out.structure("ResponseMetadata", metadata -> metadata.text("RequestId", requestId));
          });
    }

    @Override
    void writeError(ByteBuf buffer, SqsException failure, String requestId) {
      XmlOutput.write(
          buffer,
          "ErrorResponse",
          out -> {
            out.structure(
                "Error",
                error -> {
                  error.text("Type", failure.error().fault());
                  error.text("Code", failure.error().code());
                  error.text("Message", failure.getMessage());
                });
            out.text("RequestId", requestId);
          });
    }
  };

  public static final String TARGET = "x-amz-target";

  /** Some SDKs obey the first, and some the second. */
  private static final String RETRY_HEADERS = "Retry-After: 1\r\nx-amz-retry-after: 1000\r\n";

  private final String contentType;
  private final int mostBytesPerByte;

  Protocol(String contentType, int mostBytesPerByte) {
    this.mostBytesPerByte = mostBytesPerByte;
    this.contentType = contentType;
  }

  public static Protocol of(RequestHead headers) {
    return headers.contains(TARGET) ? JSON : QUERY;
  }

  /** The longest escape of a byte that a message may hold. */
  public int mostBytesPerByte() {
    return mostBytesPerByte;
  }

  /** Overwrites the call's body, so its signature must have been checked already. */
  public abstract ApiRequest parse(HttpCall call);

  public Response success(String action, Result result, String requestId) {
    return new Response(
        200, headers(requestId), buffer -> writeResult(buffer, action, result, requestId));
  }

  public Response failure(SqsException failure, String requestId) {
    var error = failure.error();
    String headers =
        headers(requestId)
            + "x-amzn-query-error: "
            + error.code()
            + ";"
            + error.fault()
            + "\r\n"
            + (error == SqsError.UNAVAILABLE || error == SqsError.THROTTLED ? RETRY_HEADERS : "");
    return new Response(error.status(), headers, buffer -> writeError(buffer, failure, requestId));
  }

  abstract void writeResult(ByteBuf buffer, String action, Result result, String requestId);

  abstract void writeError(ByteBuf buffer, SqsException failure, String requestId);

  private String headers(String requestId) {
    return "Content-Type: " + contentType + "\r\nx-amzn-RequestId: " + requestId + "\r\n";
  }
}
