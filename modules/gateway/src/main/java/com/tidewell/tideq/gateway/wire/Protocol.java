package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.http.RequestHead;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** How a request is read and its answer written. */
public enum Protocol {
  JSON("application/x-amz-json-1.0", 2) {
    @Override
    public ApiRequest parse(HttpCall call) {
      String target = call.headers().get(Header.X_AMZ_TARGET);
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

  private final String contentType;
  private final int mostBytesPerByte;

  Protocol(String contentType, int mostBytesPerByte) {
    this.mostBytesPerByte = mostBytesPerByte;
    this.contentType = contentType;
  }

  public static Protocol of(RequestHead headers) {
    return headers.has(Header.X_AMZ_TARGET) ? JSON : QUERY;
  }

  /** The longest escape of a byte that a message may hold. */
  public int mostBytesPerByte() {
    return mostBytesPerByte;
  }

  /** Overwrites the call's body, so its signature must have been checked already. */
  public abstract ApiRequest parse(HttpCall call);

  public String contentType() {
    return contentType;
  }

  public void writeResult(Encoder out, String action, Result result, String requestId) {
    var buffer = Unpooled.buffer();
    writeResult(buffer, action, result, requestId);
    out.raw(buffer.array(), buffer.arrayOffset(), buffer.writerIndex());
  }

  public void writeError(Encoder out, SqsException failure, String requestId) {
    var buffer = Unpooled.buffer();
    writeError(buffer, failure, requestId);
    out.raw(buffer.array(), buffer.arrayOffset(), buffer.writerIndex());
  }

  abstract void writeResult(ByteBuf buffer, String action, Result result, String requestId);

  abstract void writeError(ByteBuf buffer, SqsException failure, String requestId);
}
