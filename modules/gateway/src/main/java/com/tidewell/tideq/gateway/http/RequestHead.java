package com.tidewell.tideq.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.tidewell.tideq.base.Bytes;

/** A request's line and headers, as offsets into one array. Names are asked for in lower case. */
public final class RequestHead {
  /** Stands for a head that could not be read. */
  static final RequestHead NONE = new RequestHead(new byte[0], new char[0], "", "", "", false);

  /** For each header: where its name starts and ends, and where its value starts and ends. */
  static final int OFFSETS_PER_HEADER = 4;

  private final byte[] bytes;
  private final char[] offsets;
  private final String method;
  private final String path;
  private final String query;
  private final boolean http11;

  RequestHead(
      byte[] bytes, char[] offsets, String method, String path, String query, boolean http11) {
    this.bytes = bytes;
    this.offsets = offsets;
    this.method = method;
    this.path = path;
    this.query = query;
    this.http11 = http11;
  }

  public boolean contains(String name) {
    return find(name, 0) >= 0;
  }

  /** The first header of that name, with a character for each byte. */
  public String get(String name, String ifAbsent) {
    int index = find(name, 0);
    if (index < 0) return ifAbsent;
    var value = value(index);
    return new String(bytes, value.offset(), value.length(), ISO_8859_1);
  }

  /** The index of the first header, from this one on, that has the name; or -1. */
  public int find(String name, int fromIndex) {
    return find(name, 0, name.length(), fromIndex);
  }

  /** The same, for a name that is part of a longer text. */
  public int find(String text, int start, int end, int fromIndex) {
    for (int at = fromIndex * OFFSETS_PER_HEADER; at < offsets.length; at += OFFSETS_PER_HEADER) {
      if (offsets[at + 1] - offsets[at] == end - start && matches(offsets[at], text, start, end))
        return at / OFFSETS_PER_HEADER;
    }
    return -1;
  }

  public Bytes name(int index) {
    return slice(index * OFFSETS_PER_HEADER);
  }

  /** Without the blanks around it. */
  public Bytes value(int index) {
    return slice(index * OFFSETS_PER_HEADER + 2);
  }

  String method() {
    return method;
  }

  String path() {
    return path;
  }

  String query() {
    return query;
  }

  boolean isHttp11() {
    return http11;
  }

  boolean keepsAlive() {
    return http11 && !Ascii.toLowerCase(get("connection", "")).contains("close");
  }

  boolean waitsForLeaveToSend() {
    return http11 && Ascii.equalsIgnoreCase(get("expect", ""), "100-continue");
  }

  private Bytes slice(int at) {
    return Bytes.wrap(bytes, offsets[at], offsets[at + 1] - offsets[at]);
  }

  private boolean matches(int at, String text, int start, int end) {
    for (int i = start; i < end; i++) {
      if (bytes[at++] != text.charAt(i)) return false;
    }
    return true;
  }

  int sizeBytes() {
    return bytes.length + Character.BYTES * offsets.length + path.length() + query.length();
  }
}
