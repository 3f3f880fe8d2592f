package com.tidewell.tideq.gateway.filter;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.gateway.wire.JsonScanner;
import com.tidewell.tideq.gateway.wire.JsonScanner.NotJsonException;
import com.tidewell.tideq.gateway.wire.JsonScanner.Token;
import com.tidewell.tideq.gateway.wire.Slice;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BigIntegerNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.DoubleNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.StringNode;

/**
 * Where a JSON object has the fields that filters name. It keeps places in the text, and no tree: a
 * tree of small values takes fifty times their size.
 */
public final class Fields {
  private static final int MAX_KEPT_VALUES = 32_768;

  /** No filter can hold a longer number, and reading one exactly takes quadratic time. */
  private static final int MAX_EXACT_DIGITS = 1_024;

  private static final int DECODING_EFFORT = 16;

  /** What can lie at a path. Arrays within arrays count as one. */
  enum Kind {
    /** Those that are no objects. */
    VALUE,
    /** Of an object that is an item of an array. */
    ITEM_START,
    ITEM_END,
    /** Any other object, or a key with dots that stands for one. */
    OBJECT
  }

  private static final int KINDS = Kind.values().length;

  private final Slice text;
  private final FieldPaths paths;
  private final JsonScanner json;

  /** Each a path, a kind and a place, and sorted so. There is at most one for a byte of text. */
  private final LongArrayList finds = new LongArrayList();

  private final Int2ObjectOpenHashMap<JsonNode> decoded = new Int2ObjectOpenHashMap<>();

  private Fields(Slice text, FieldPaths paths) {
    this.text = text;
    this.paths = paths;
    json = new JsonScanner(text);
  }

  /** Null if the text is no JSON object. */
  public static @Nullable Fields in(Slice text, FieldPaths paths) {
    var fields = new Fields(text, paths);
    try {
      if (fields.json.next() != Token.OBJECT) return null;
      fields.readMembers(FieldPaths.ROOT, 0);
      fields.json.finish();
      fields.finds.unstableSort(null);
      return fields;
    } catch (NotJsonException _) {
      return null;
    }
  }

  boolean areFormer() {
    return paths.areFormer();
  }

  /** The index of the first such find from that place on. Later ones follow it. */
  int first(int path, Kind kind, int place) {
    int found = Arrays.binarySearch(finds.elements(), 0, finds.size(), find(path, kind, place));
    return found >= 0 ? found : -found - 1;
  }

  int placeOf(int index) {
    return (int) finds.getLong(index);
  }

  boolean anyBetween(int path, Kind kind, int from, int to) {
    return first(path, kind, from) < first(path, kind, to);
  }

  JsonNode value(int place, Effort effort) {
    var known = decoded.get(place);
    if (known != null) return known;
    var token = new JsonScanner(new Slice().set(text.array(), place, text.end() - place));
    var value = decode(token);
    if (decoded.size() < MAX_KEPT_VALUES) decoded.put(place, value);
    else effort.read(DECODING_EFFORT + 2L * (token.end() - place));
    return value;
  }

  private JsonNode decode(JsonScanner token) {
    try {
      var kind = token.next();
      if (kind == Token.STRING) return StringNode.valueOf(token.text());
      if (kind == Token.NULL) return NullNode.getInstance();
      if (kind == Token.TRUE || kind == Token.FALSE) return BooleanNode.valueOf(kind == Token.TRUE);
      String number =
          new Slice().set(text.array(), token.start(), token.end() - token.start()).toString();
      return kind == Token.INTEGER && number.length() <= MAX_EXACT_DIGITS
          ? BigIntegerNode.valueOf(new BigInteger(number))
          : DoubleNode.valueOf(Double.parseDouble(number));
    } catch (NotJsonException _) {
      throw Invariant.broken("a value that was read once is no longer JSON");
    }
  }

  /** It calls itself only along the filters' paths, so no deeper than they go. */
  private void readMembers(int parent, int depth) throws NotJsonException {
    while (json.next() == Token.NAME) {
      var names = paths.namesIn(json.text(), depth);
      int path = parent;
      for (int i = 0; i < names.size() && path != FieldPaths.NONE; i++) {
        if (i > 0) note(path, Kind.OBJECT, json.start());
        path = paths.find(path, names.get(i));
      }
      if (path == FieldPaths.NONE) json.skip(json.next());
      else readValue(path, depth + names.size());
    }
  }

  private void readValue(int path, int depth) throws NotJsonException {
    int openArrays = 0;
    Token previous = null;
    do {
      var token = json.next();
      switch (token) {
        case ARRAY -> openArrays++;
        case END -> {
          openArrays--;
          if (areFormer() && previous == Token.ARRAY) {
            // An empty array counts as an empty object.
            note(path, Kind.ITEM_START, json.start());
            note(path, Kind.ITEM_END, json.start());
          }
        }
        case OBJECT -> {
          boolean isItem = openArrays > 0 || areFormer();
          note(path, isItem ? Kind.ITEM_START : Kind.OBJECT, json.start());
          readMembers(path, depth);
          if (isItem) note(path, Kind.ITEM_END, json.end());
        }
        default -> note(path, Kind.VALUE, json.start());
      }
      previous = token;
    } while (openArrays > 0);
  }

  private void note(int path, Kind kind, int place) {
    finds.add(find(path, kind, place));
  }

  @SuppressWarnings("EnumOrdinal")
  private static long find(int path, Kind kind, int place) {
    return ((long) path * KINDS + kind.ordinal()) << Integer.SIZE | place;
  }
}
