package com.tidewell.tideq.gateway.filter;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.gateway.wire.JsonScanner;
import com.tidewell.tideq.gateway.wire.JsonScanner.NotJsonException;
import com.tidewell.tideq.gateway.wire.JsonScanner.Token;
import com.tidewell.tideq.gateway.wire.Slice;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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

  /** Places in the text, in rising order. */
  static final class Places {
    private final IntArrayList all = new IntArrayList();

    int get(int index) {
      return all.getInt(index);
    }

    boolean anyBetween(int from, int to) {
      return countBefore(from) < countBefore(to);
    }

    int countBefore(int place) {
      int found = Arrays.binarySearch(all.elements(), 0, all.size(), place);
      return found >= 0 ? found : -found - 1;
    }
  }

  /** All that lies at one path. Arrays within arrays count as one. */
  static final class Field {
    private static final Field ABSENT = new Field();

    /** Those that are no objects. */
    final Places values = new Places();

    /** Objects that are items of an array. */
    final Places itemStarts = new Places();

    final Places itemEnds = new Places();

    /** Other objects, and keys with dots that stand for one. */
    final Places objects = new Places();
  }

  private final Slice text;
  private final FieldPaths paths;
  private final JsonScanner json;
  private final Int2ObjectOpenHashMap<Field> byPath = new Int2ObjectOpenHashMap<>();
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
      return fields;
    } catch (NotJsonException _) {
      return null;
    }
  }

  boolean areFormer() {
    return paths.areFormer();
  }

  Field at(int path) {
    return byPath.getOrDefault(path, Field.ABSENT);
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
        if (i > 0) field(path).objects.all.add(json.start());
        path = paths.find(path, names.get(i));
      }
      if (path == FieldPaths.NONE) json.skip(json.next());
      else readValue(path, depth + names.size());
    }
  }

  private void readValue(int path, int depth) throws NotJsonException {
    var field = field(path);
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
            field.itemStarts.all.add(json.start());
            field.itemEnds.all.add(json.start());
          }
        }
        case OBJECT -> {
          boolean isItem = openArrays > 0 || areFormer();
          (isItem ? field.itemStarts : field.objects).all.add(json.start());
          readMembers(path, depth);
          if (isItem) field.itemEnds.all.add(json.end());
        }
        default -> field.values.all.add(json.start());
      }
      previous = token;
    } while (openArrays > 0);
  }

  private Field field(int path) {
    return byPath.computeIfAbsent(path, (int _) -> new Field());
  }
}
