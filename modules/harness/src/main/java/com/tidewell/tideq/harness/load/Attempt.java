package com.tidewell.tideq.harness.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.client.Outcome.Answered;
import com.tidewell.tideq.client.RawRequest;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * One attempt at an SQS call, on a plain socket of its own. It is signed when it is made, and
 * reaches its node whenever the network lets it. Its socket stays open until {@link #close}, so to
 * the node a client that has given up is one whose close was lost.
 */
public final class Attempt implements AutoCloseable {
  private static final Pattern HEAD =
      Pattern.compile("(?is)HTTP/1.1 (\\d+).*\r\ncontent-length: *(\\d+).*");

  private final Socket socket = new Socket();
  private final URI endpoint;
  private final byte[] request;

  Attempt(
      URI endpoint,
      Sdk sdk,
      Credentials key,
      String action,
      Object members,
      @Nullable Invocation invocation) {
    this.endpoint = endpoint;
    byte[] json = JsonMapper.shared().writeValueAsBytes(members);
    var call =
        new Call(
            key, Actions.sqs(action), json, Wire.TIMEOUT, sdk == Sdk.NO_ID ? null : invocation);
    // No signature covers this header.
    request =
        new String(RawRequest.of(call, endpoint), ISO_8859_1)
            .replaceFirst(
                "(User-Agent: [^\r]*\r\n)?(?=amz-sdk-invocation-id: |(?<=\n)\r\n)",
                "User-Agent: " + sdk.userAgent + "\r\n")
            .getBytes(ISO_8859_1);
  }

  /** Connects ahead of the request, as a client with a pool of connections has. */
  public void dial() {
    try {
      socket.connect(
          new InetSocketAddress(endpoint.getHost(), endpoint.getPort()),
          (int) Wire.TIMEOUT.toMillis());
    } catch (IOException _) {
      close();
    }
  }

  /** Hands the request to the node's kernel. A failure shows in the {@link #outcome}. */
  public Attempt deliver() {
    if (!socket.isConnected()) {
      dial();
    }
    try {
      socket.getOutputStream().write(request);
    } catch (IOException _) {
      close();
    }
    return this;
  }

  /** Waits for the node's answer, and closes the socket. */
  public Outcome outcome() {
    try (socket) {
      socket.setSoTimeout((int) Wire.TIMEOUT.toMillis());
      return read(new BufferedInputStream(socket.getInputStream()));
    } catch (IOException e) {
      return new Outcome.Unknown(e.toString());
    }
  }

  private static Answered read(InputStream in) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
      head.append((char) next);
    }
    var parts = HEAD.matcher(head);
    if (!parts.matches()) {
      throw new IllegalStateException("not the head of an answer: " + head);
    }
    int length = Integer.parseInt(parts.group(2));
    byte[] body = in.readNBytes(length);
    if (body.length < length) {
      throw new EOFException();
    }
    return Answered.of(
        Integer.parseInt(parts.group(1)), body, null, Answered.NO_ID, Answered.NO_ID);
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException _) {
      // Nothing more can be done with a socket that will not close.
    }
  }
}
