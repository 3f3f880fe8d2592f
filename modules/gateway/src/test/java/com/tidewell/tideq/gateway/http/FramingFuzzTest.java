package com.tidewell.tideq.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.tidewell.tideq.base.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever we take for a whole request, Netty's decoder must read in the same way or refuse. */
class FramingFuzzTest {
  static Stream<byte[]> seeds() {
    return Stream.of(
            "POST /a?b=c HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\nUser-Agent:\t a  b \r\n\r\n{}GET",
            "POST / HTTP/1.1\r\nTransfer-Encoding: Chunked\r\n\r\n1\r\n{\r\n0a\r\n\"a\":\"bcd\"}\r\n0\r\n\r\nGET",
            "POST http://x?a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;a=\"b;c\"\r\n{}\r\n0;d\r\nE: f\r\n\r\nGET",
            "GET / HTTP/1.0\r\n\r\n")
        .map(seed -> seed.getBytes(ISO_8859_1));
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "60s")
  void nettyAgrees(byte[] input) {
    var in = Unpooled.wrappedBuffer(input);
    var body = Unpooled.buffer();
    var head = readWhole(in, body);
    if (head == null || head.has(Header.EXPECT)) return;

    var netty = new EmbeddedChannel(new HttpRequestDecoder(), new HttpObjectAggregator(1 << 20));
    netty.writeInbound(Unpooled.wrappedBuffer(input, 0, in.readerIndex()));
    FullHttpRequest theirs = netty.readInbound();
    if (theirs.decoderResult().isSuccess()) {
      assertThat(theirs.method().name()).isEqualTo(head.text(0, head.methodEnd()));
      if (theirs.uri().startsWith("/"))
        assertThat(theirs.uri()).startsWith(head.text(head.pathStart(), head.pathEnd()));
      assertThat(theirs.uri())
          .contains(head.text(head.pathStart(), head.pathEnd()))
          .endsWith(head.text(head.queryStart(), head.queryEnd()));
      assertThat(theirs.headers().get("user-agent", "")).isEqualTo(head.get(Header.USER_AGENT));
      assertThat(theirs.content()).isEqualTo(body);
    }
    theirs.release();
    netty.finishAndReleaseAll();
  }

  private static @Nullable RequestHead readWhole(ByteBuf in, ByteBuf body) {
    try {
      var head = new RequestHead();
      if (!new HeadParser().parse(in, head)) return null;
      var framing = new BodyFraming();
      framing.start(head);
      while (!framing.isComplete() && in.isReadable()) body.writeBytes(in, framing.advance(in));
      return framing.isComplete() ? head : null;
    } catch (MalformedException _) {
      return null;
    }
  }
}
