package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.gateway.http.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Callers by their key's ID, found from the bytes of a request. A caller is itself the table's
 * entry and holds the ID as words, so a look-up touches no other object.
 */
final class KeyTable {
  private static final int FIRST_SLOTS = 64;
  private static final int WORDS = 3;

  /** Nearly empty, as every other entry that a look-up meets is a cache miss. */
  private static final int SLOTS_PER_KEY = 8;

  /** An ID's text is always followed by a word's worth of bytes that may be read. */
  abstract static class Entry {
    private long word0;
    private long word1;
    private long word2;
    private int length;
    private @Nullable Caller next;

    abstract String accessKey();
  }

  private @Nullable Caller[] slots = new Caller[FIRST_SLOTS];
  private int size;

  int size() {
    return size;
  }

  @Nullable Caller get(byte[] text, int start, int end) {
    long word0 = word(text, start, end, 0);
    long word1 = word(text, start, end, 1);
    long word2 = word(text, start, end, 2);
    for (var caller = slots[slot(word0, word1, word2)]; caller != null; ) {
      Entry entry = caller;
      if (entry.word0 == word0
          && entry.word1 == word1
          && entry.word2 == word2
          && entry.length == end - start
          && hasTail(entry, text, start)) return caller;
      caller = entry.next;
    }
    return null;
  }

  /** Where an ID's entry usually is. */
  int home(byte[] text, int start, int end) {
    return slot(word(text, start, end, 0), word(text, start, end, 1), word(text, start, end, 2));
  }

  @Nullable Caller firstAt(int home) {
    return slots[home];
  }

  /** The ID must not be here. */
  void add(byte[] text, int start, int end, Caller caller) {
    Entry entry = caller;
    entry.word0 = word(text, start, end, 0);
    entry.word1 = word(text, start, end, 1);
    entry.word2 = word(text, start, end, 2);
    entry.length = end - start;
    insert(caller);
  }

  /** The caller must be here. */
  void remove(Caller caller) {
    var first = slots[slot(caller)];
    slots[slot(caller)] = null;
    relink(first, caller);
    size--;
  }

  /** Gives those that it has removed. The table shrinks to suit the rest. */
  List<Caller> removeIf(Predicate<Caller> which) {
    var old = slots;
    var removed = new ArrayList<Caller>();
    slots = new Caller[FIRST_SLOTS];
    size = 0;
    for (var caller : old) {
      while (caller != null) {
        Entry entry = caller;
        var next = entry.next;
        entry.next = null;
        if (which.test(caller)) removed.add(caller);
        else insert(caller);
        caller = next;
      }
    }
    return removed;
  }

  private void insert(Caller caller) {
    link(caller);
    if (++size > slots.length / SLOTS_PER_KEY) grow();
  }

  private void grow() {
    var old = slots;
    slots = new Caller[2 * old.length];
    for (var first : old) relink(first, null);
  }

  private void relink(@Nullable Caller chain, @Nullable Caller without) {
    while (chain != null) {
      Entry entry = chain;
      var next = entry.next;
      entry.next = null;
      if (!chain.equals(without)) link(chain);
      chain = next;
    }
  }

  private void link(Caller caller) {
    Entry entry = caller;
    entry.next = slots[slot(entry)];
    slots[slot(entry)] = caller;
  }

  private int slot(Entry entry) {
    return slot(entry.word0, entry.word1, entry.word2);
  }

  private int slot(long word0, long word1, long word2) {
    long mixer = 0x9E3779B97F4A7C15L;
    long hash = (Long.rotateLeft(word0 * mixer, 32) + word1) * mixer;
    hash = (Long.rotateLeft(hash, 32) + word2) * mixer;
    return (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1L));
  }

  /** Of the IDs that Tideq makes, only a session's has one. */
  private static boolean hasTail(Entry entry, byte[] text, int start) {
    for (int i = WORDS * Long.BYTES; i < entry.length; i++) {
      if (entry.accessKey().charAt(i) != (text[start + i] & 0xFF)) return false;
    }
    return true;
  }

  private static long word(byte[] text, int start, int end, int index) {
    return Words.get(text, start + index * Long.BYTES, end);
  }
}
