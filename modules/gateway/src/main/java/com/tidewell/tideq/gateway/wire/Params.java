package com.tidewell.tideq.gateway.wire;

import static com.tidewell.tideq.gateway.wire.Tape.NONE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A request's parameters, or a value within them, in the shape of the JSON protocol. It is a
 * reusable view of the parser's {@link Tape}, and allocates nothing where it is given a view to
 * fill. A missing or mistyped value throws {@link SqsException}.
 */
public final class Params {
  /** Far more than a full batch has. With the depth, it bounds the tape. */
  static final int MAX_VALUES = 2_000;

  static final int MAX_DEPTH = 8;

  /** Of a text that is made a string, which no budget counts. The longest valid one has 8 KiB. */
  private static final int MAX_STRING_BYTES = 32 << 10;

  /** The same for all the texts in a list or a map. The most tags take 75 KiB. */
  private static final int MAX_COLLECTION_BYTES = 192 << 10;

  private static final int MAX_NUMBER_BYTES = 20;
  private static final int MAX_ID_LENGTH = 128;
  private static final Tape NO_VALUES = new Tape();

  private Tape tape;
  private int node;

  /** While it walks a collection, the item that comes next. */
  private int next = NONE;

  /** A cursor, for {@link #list} or {@link #map} to place. */
  public Params() {
    this(NO_VALUES, NONE);
  }

  Params(Tape tape, int node) {
    this.tape = tape;
    this.node = node;
  }

  Tape tape() {
    return tape;
  }

  public boolean has(String name) {
    return tape.member(node, name) != NONE;
  }

  /** Empty if it is absent. It has not been checked for forbidden characters. */
  @CanIgnoreReturnValue
  public Slice bytesOrEmpty(String name, Slice into) {
    int member = textMember(name);
    return member == NONE ? into.clear() : slice(member, into);
  }

  public Slice bytesOrEmpty(String name) {
    return bytesOrEmpty(name, new Slice());
  }

  /** It has not been checked for forbidden characters. */
  @CanIgnoreReturnValue
  public Slice bytes(String name, Slice into) {
    if (bytesOrEmpty(name, into).isEmpty()) throw missing(name);
    return into;
  }

  /** The text as it was written in JSON, in the request's own bytes. Empty if it has no escapes. */
  @CanIgnoreReturnValue
  public Slice escaped(String name, Slice into) {
    int member = textMember(name);
    return member == NONE ? into.clear() : tape.escaped(member, into);
  }

  /** Whether the value is free of forbidden characters. The parser usually knows already. */
  public boolean isAllowed(String name) {
    int member = textMember(name);
    return member == NONE || isAllowed(member);
  }

  @CanIgnoreReturnValue
  public Slice textOrEmpty(String name, Slice into) {
    int member = tape.member(node, name);
    return member == NONE ? into.clear() : slice(checked(name, member), into);
  }

  @CanIgnoreReturnValue
  public Slice text(String name, Slice into) {
    if (textOrEmpty(name, into).isEmpty()) throw missing(name);
    return into;
  }

  public String text(String name) {
    return string(name, text(name, new Slice()));
  }

  public @Nullable String optionalText(String name) {
    return has(name) ? string(name, textOrEmpty(name, new Slice())) : null;
  }

  /** A group, dedup or attempt ID. Empty if it is absent. */
  @CanIgnoreReturnValue
  public Slice optionalId(String name, Slice into) {
    int member = tape.member(node, name);
    if (member == NONE) return into.clear();
    var id = slice(checked(name, member), into);
    boolean valid = !id.isEmpty() && id.length() <= MAX_ID_LENGTH;
    for (int i = 0; valid && i < id.length(); i++) valid = id.at(i) >= '!' && id.at(i) <= '~';
    if (valid) return id;
    throw invalid(name, "It has from 1 to 128 ASCII letters, digits and punctuation marks.");
  }

  public int integer(String name, int min, int max) {
    int member = textMember(name);
    int length = member == NONE ? 0 : tape.textLength(member);
    if (length == 0) throw missing(name);
    int start = tape.textStart(member);
    long value =
        length > MAX_NUMBER_BYTES
            ? Slice.NOT_AN_INT
            : Slice.parseInt(tape.bytes(), start, start + length);
    if (value >= min && value <= max) return (int) value;
    throw invalid(name, "It must be a whole number from " + min + " to " + max + ".");
  }

  public int integer(String name, int min, int max, int ifAbsent) {
    return has(name) ? integer(name, min, max) : ifAbsent;
  }

  /** Puts the cursor before a list's items. An absent one is empty, like an absent map. */
  @CanIgnoreReturnValue
  public Params list(String name, Params cursor) {
    return open(name, Tape.LIST, cursor);
  }

  /**
   * Puts the cursor before a map's entries. A key may come more than once, and then its first entry
   * is the one that counts.
   */
  @CanIgnoreReturnValue
  public Params map(String name, Params cursor) {
    return open(name, Tape.STRUCTURE, cursor);
  }

  /** Moves a cursor to its first item or the next, and returns whether there is one. */
  public boolean next() {
    if (next == NONE) return false;
    node = next;
    next = tape.next(node);
    return true;
  }

  /** Where a cursor is, for {@link #moveTo}. */
  public int position() {
    return node;
  }

  /** Goes back to an item of the same request. */
  @CanIgnoreReturnValue
  public Params moveTo(int position) {
    node = position;
    return this;
  }

  /** The key of a cursor's entry. It is well-formed UTF-8, but may hold forbidden characters. */
  @CanIgnoreReturnValue
  public Slice key(Slice into) {
    return into.set(tape.bytes(), tape.nameStart(node), tape.nameLength(node));
  }

  public boolean isStructure() {
    return tape.kind(node) == Tape.STRUCTURE;
  }

  /** A cursor's item, in the collection of that name. */
  @CanIgnoreReturnValue
  public Slice asText(String name, Slice into) {
    return slice(checked(name, node), into);
  }

  public Params structure(String name) {
    int member = tape.member(node, name);
    if (member == NONE) throw missing(name);
    if (tape.kind(member) != Tape.STRUCTURE) throw wrongType(name);
    return new Params(tape, member);
  }

  public List<Params> structures(String name) {
    checkSize(name);
    var items = new ArrayList<Params>();
    for (var item = list(name, new Params()); item.next(); ) {
      if (!item.isStructure()) throw wrongType(name);
      items.add(new Params(tape, item.node));
    }
    return items;
  }

  public List<String> texts(String name) {
    checkSize(name);
    var items = new ArrayList<String>();
    for (var item = list(name, new Params()); item.next(); )
      items.add(string(name, item.asText(name, new Slice())));
    return items;
  }

  public SortedMap<String, String> textMap(String name) {
    checkSize(name);
    var map = new TreeMap<String, String>();
    for (var entry = map(name, new Params()); entry.next(); ) {
      var key = entry.key(new Slice());
      if (!Characters.areAllowed(key.array(), key.start(), key.end()))
        throw forbiddenCharacter(name);
      String named = string(name, key);
      if (!map.containsKey(named)) map.put(named, string(name, entry.asText(name, new Slice())));
    }
    return map;
  }

  public static SqsException missing(String name) {
    return SqsError.MISSING_PARAMETER.because(
        "The request must contain the parameter " + name + ".");
  }

  /**
   * Worded as by SQS, since libraries match the words. The value may be private, so it is left out.
   */
  public static SqsException invalid(String name, String reason) {
    return SqsError.INVALID_PARAMETER.because(
        "Value for parameter " + name + " is invalid. Reason: " + reason);
  }

  public static SqsException wrongType(String name) {
    return invalid(name, "It has the wrong type.");
  }

  static SqsException tooComplex() {
    return SqsError.MALFORMED_REQUEST.because(
        "The request has too many values, or they are nested too deeply.");
  }

  private static String string(String name, Slice text) {
    if (text.length() > MAX_STRING_BYTES)
      throw invalid(
          name,
          "It is too long. No text but a message may have over " + MAX_STRING_BYTES + " bytes.");
    return text.toString();
  }

  /** Throws if the list or map is too large to be copied. */
  public void checkSize(String name) {
    int member = tape.member(node, name);
    if (member != NONE && sizeBytes(member) > MAX_COLLECTION_BYTES)
      throw invalid(name, "It is too long. It may hold " + MAX_COLLECTION_BYTES + " bytes in all.");
  }

  private int sizeBytes(int value) {
    int bytes = tape.nameLength(value);
    if (tape.isText(value)) return bytes + tape.textLength(value);
    for (int child = tape.firstChild(value); child != NONE; child = tape.next(child))
      bytes += sizeBytes(child);
    return bytes;
  }

  private Params open(String name, int kind, Params cursor) {
    int member = tape.member(node, name);
    if (member != NONE && tape.kind(member) != kind) throw wrongType(name);
    cursor.tape = tape;
    cursor.next = member == NONE ? NONE : tape.firstChild(member);
    return cursor;
  }

  private int textMember(String name) {
    int member = tape.member(node, name);
    if (member != NONE && !tape.isText(member)) throw wrongType(name);
    return member;
  }

  private int checked(String name, int text) {
    if (!tape.isText(text)) throw wrongType(name);
    if (!isAllowed(text)) throw forbiddenCharacter(name);
    return text;
  }

  private boolean isAllowed(int text) {
    int start = tape.textStart(text);
    return tape.kind(text) == Tape.ALLOWED_TEXT
        || Characters.areAllowed(tape.bytes(), start, start + tape.textLength(text));
  }

  private Slice slice(int text, Slice into) {
    return into.set(tape.bytes(), tape.textStart(text), tape.textLength(text));
  }

  private static SqsException forbiddenCharacter(String name) {
    return invalid(name, "It contains a character that is not allowed.");
  }
}
