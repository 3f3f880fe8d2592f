package com.tidewell.tideq.gateway.search;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.gateway.wire.Slice;
import io.netty.buffer.Unpooled;
import io.netty.buffer.search.AbstractSearchProcessorFactory;
import io.netty.buffer.search.SearchProcessorFactory;

/**
 * Finds one text in others. The JDK's search is several times as fast as Knuth-Morris-Pratt, but
 * quadratic at worst, so it only skips to where the text's first few bytes are.
 */
final class Needle {
  private static final int HEAD_BYTES = 16;

  private final String head;
  private final SearchProcessorFactory whole;

  Needle(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    head = new String(bytes, 0, Math.min(bytes.length, HEAD_BYTES), ISO_8859_1);
    whole = AbstractSearchProcessorFactory.newKmpSearchProcessorFactory(bytes);
  }

  boolean isIn(Slice text) {
    int from = new String(text.array(), text.start(), text.length(), ISO_8859_1).indexOf(head);
    if (from < 0) return false;
    var rest = Unpooled.wrappedBuffer(text.array(), text.start() + from, text.length() - from);
    return rest.forEachByte(whole.newSearchProcessor()) >= 0;
  }
}
