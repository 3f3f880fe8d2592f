package com.tidewell.tideq.gateway.wire;

import static com.tidewell.tideq.gateway.wire.Tape.NONE;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Gathers a form's flat fields, such as {@code Tag.1.Key}, into a tree on a tape by their dots. */
final class FieldTree {
  private static final int MAX_NAME_BYTES = 256;
  private static final int BUCKETS = 256;

  private final Tape tape;
  private final Form form = new Form();

  /** Nodes are hashed by parent and name, or thousands of siblings would take quadratic time. */
  private final int[] buckets = new int[BUCKETS];

  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;
  private int[] nextInBucket = new int[BUCKETS];
  private int[] parents = new int[BUCKETS];

  FieldTree(Tape tape) {
    this.tape = tape;
  }

  void reset(byte[] source) {
    tape.reset(source);
    Arrays.fill(buckets, NONE);
  }

  /** Adds the fields in that range of the tape's bytes. A later one replaces one of its name. */
  void gather(int start, int end) {
    form.open(start, end, tape.mostValues);
    while (form.next(tape.bytes())) {
      var value = form.value();
      int node = nodeAt(form.name());
      if (tape.isText(node) && !holds(node, value)) tape.noteDoubled(form.name());
      tape.setText(node, value.start(), value.length(), form.isSurelyAllowed());
    }
  }

  private boolean holds(int node, Slice text) {
    int start = tape.textStart(node);
    return Arrays.equals(
        tape.bytes(), start, start + tape.textLength(node), text.array(), text.start(), text.end());
  }

  private int nodeAt(Slice path) {
    if (path.length() > MAX_NAME_BYTES) throw Params.tooComplex();
    int node = Tape.ROOT;
    for (int from = 0, depth = 1; from <= path.length(); depth++) {
      if (depth > tape.mostDepth) throw Params.tooComplex();
      int dot = path.indexOf('.', from);
      node = child(node, path.start() + from, path.start() + dot);
      from = dot + 1;
    }
    return node;
  }

  private int child(int parent, int start, int end) {
    byte[] bytes = tape.bytes();
    long hash = parent + 1L;
    for (int at = start; at < end; at++) hash = hash * multiplier + bytes[at];
    int bucket = (int) HashCommon.mix(hash * multiplier) & (BUCKETS - 1);
    for (int node = buckets[bucket]; node != NONE; node = nextInBucket[node]) {
      int name = tape.nameStart(node);
      if (parents[node] == parent
          && Arrays.equals(bytes, start, end, bytes, name, name + tape.nameLength(node)))
        return node;
    }
    int node = tape.add(start, end - start);
    if (node >= parents.length) {
      parents = Arrays.copyOf(parents, 2 * node);
      nextInBucket = Arrays.copyOf(nextInBucket, 2 * node);
    }
    parents[node] = parent;
    nextInBucket[node] = buckets[bucket];
    buckets[bucket] = node;
    tape.addFirst(parent, node);
    return node;
  }
}
