package com.tidewell.tideq.gateway.wire;

import java.util.Arrays;

/**
 * The values of one request: a tree of numbered nodes, whose names and texts lie decoded in the
 * parser's copy of the request. Both parsers fill it, and {@link Params} reads it.
 */
final class Tape {
  static final int NONE = -1;
  static final int ROOT = 0;

  /** Its members are linked from the last to the first, so that the last of a name is found. */
  static final int STRUCTURE = 0;

  static final int LIST = 1;

  /** May hold any bytes. */
  static final int TEXT = 2;

  /** The parser has seen that it holds only {@linkplain Characters allowed characters}. */
  static final int ALLOWED_TEXT = 3;

  private static final int KIND = 0;
  private static final int NAME_START = 1;
  private static final int NAME_LENGTH = 2;
  private static final int TEXT_START = 3;
  private static final int TEXT_LENGTH = 4;
  private static final int FIRST_CHILD = 5;
  private static final int NEXT = 6;
  private static final int ESCAPED_LENGTH = 7;
  private static final int FIELDS = 8;
  private static final int FIRST_NODES = 64;

  /** What the parsers hold a request to. */
  int mostValues = Params.MAX_VALUES;

  int mostDepth = Params.MAX_DEPTH;

  private byte[] bytes;
  private int[] nodes;
  private int size;

  /** A field of a form that has no place in the tree. */
  private int stray = NONE;

  /** A node outside the tree, with the full name of a form's field that has had two values. */
  private int doubled = NONE;

  /** The request as it came, which a JSON text has the same place in as in {@link #bytes}. */
  private final Slice original = new Slice();

  Tape() {
    this(new byte[0], new int[FIRST_NODES * FIELDS], 0);
  }

  private Tape(byte[] bytes, int[] nodes, int size) {
    this.bytes = bytes;
    this.nodes = nodes;
    this.size = size;
  }

  /** Leaves only an empty root. */
  void reset(byte[] source) {
    bytes = source;
    size = 0;
    stray = NONE;
    doubled = NONE;
    var _ = add(0, 0);
  }

  /** One over a copy of that many bytes, which the next request does not disturb. */
  Tape copy(int length) {
    var copy = new Tape(Arrays.copyOf(bytes, length), Arrays.copyOf(nodes, size * FIELDS), size);
    copy.stray = stray;
    copy.doubled = doubled;
    return copy;
  }

  int stray() {
    return stray;
  }

  void setStray(int node) {
    stray = node;
  }

  int doubled() {
    return doubled;
  }

  void noteDoubled(Slice name) {
    if (doubled == NONE) doubled = add(name.start(), name.length());
  }

  Slice original() {
    return original;
  }

  /** A JSON text as it was written, if that was with escapes. Otherwise it is empty. */
  Slice escaped(int node, Slice into) {
    int length = nodes[node * FIELDS + ESCAPED_LENGTH];
    return length <= textLength(node)
        ? into.clear()
        : into.set(original.array(), original.start() + textStart(node), length);
  }

  void setEscapedLength(int node, int length) {
    nodes[node * FIELDS + ESCAPED_LENGTH] = length;
  }

  /** Adds an empty structure, which is no node's child yet. */
  int add(int nameStart, int nameLength) {
    int at = size * FIELDS;
    if (at == nodes.length) nodes = Arrays.copyOf(nodes, 2 * at);
    nodes[at + KIND] = STRUCTURE;
    nodes[at + NAME_START] = nameStart;
    nodes[at + NAME_LENGTH] = nameLength;
    nodes[at + TEXT_START] = 0;
    nodes[at + TEXT_LENGTH] = 0;
    nodes[at + ESCAPED_LENGTH] = 0;
    nodes[at + FIRST_CHILD] = NONE;
    nodes[at + NEXT] = NONE;
    return size++;
  }

  byte[] bytes() {
    return bytes;
  }

  int kind(int node) {
    return nodes[node * FIELDS + KIND];
  }

  boolean isText(int node) {
    return kind(node) >= TEXT;
  }

  int nameStart(int node) {
    return nodes[node * FIELDS + NAME_START];
  }

  int nameLength(int node) {
    return nodes[node * FIELDS + NAME_LENGTH];
  }

  int textStart(int node) {
    return nodes[node * FIELDS + TEXT_START];
  }

  int textLength(int node) {
    return nodes[node * FIELDS + TEXT_LENGTH];
  }

  int firstChild(int node) {
    return nodes[node * FIELDS + FIRST_CHILD];
  }

  int next(int node) {
    return nodes[node * FIELDS + NEXT];
  }

  boolean isNamed(int node, String ascii) {
    return nameLength(node) == ascii.length() && Slice.holds(bytes, nameStart(node), ascii);
  }

  /** The child with that name, or {@link #NONE}. */
  int member(int parent, String ascii) {
    int node = firstChild(parent);
    while (node != NONE && !isNamed(node, ascii)) node = next(node);
    return node;
  }

  void setKind(int node, int kind) {
    nodes[node * FIELDS + KIND] = kind;
  }

  void setName(int node, int start, int length) {
    nodes[node * FIELDS + NAME_START] = start;
    nodes[node * FIELDS + NAME_LENGTH] = length;
  }

  void setText(int node, int start, int length, boolean allowed) {
    setKind(node, allowed ? ALLOWED_TEXT : TEXT);
    nodes[node * FIELDS + TEXT_START] = start;
    nodes[node * FIELDS + TEXT_LENGTH] = length;
  }

  /** Gives the node the other's kind, text and children. */
  void setValue(int node, int other) {
    setText(node, textStart(other), textLength(other), false);
    setKind(node, kind(other));
    nodes[node * FIELDS + FIRST_CHILD] = firstChild(other);
  }

  /** Returns the first of them. They stay linked to each other until each is added elsewhere. */
  int detachChildren(int parent) {
    int first = firstChild(parent);
    nodes[parent * FIELDS + FIRST_CHILD] = NONE;
    return first;
  }

  void addFirst(int parent, int child) {
    nodes[child * FIELDS + NEXT] = firstChild(parent);
    nodes[parent * FIELDS + FIRST_CHILD] = child;
  }

  /** For a parent whose last child so far is {@code last}, or {@link #NONE}. */
  void addLast(int parent, int last, int child) {
    nodes[child * FIELDS + NEXT] = NONE;
    nodes[last == NONE ? parent * FIELDS + FIRST_CHILD : last * FIELDS + NEXT] = child;
  }
}
