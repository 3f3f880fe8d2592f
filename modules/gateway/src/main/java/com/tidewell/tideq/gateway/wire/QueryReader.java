package com.tidewell.tideq.gateway.wire;

import static com.tidewell.tideq.gateway.wire.Tape.NONE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses the Query protocol onto a tape. Its fields are first gathered into a {@link FieldTree},
 * which is then given the names and shapes of the JSON protocol.
 */
final class QueryReader {
  /**
   * A list or a map.
   *
   * @param member its name in JSON, which is at most one byte longer than its field's
   * @param key what the keys of a map are called
   */
  private record Repeated(String field, String member, @Nullable String key) {}

  private static final Repeated[] REPEATED = repeated();

  /**
   * The collections of SNS and CloudWatch. A client writes an empty one as its name with no value.
   */
  private static final List<String> WRAPPED =
      List.of(
          "Attributes",
          "MessageAttributes",
          "Tags",
          "TagKeys",
          "PublishBatchRequestEntries",
          "Dimensions",
          "Statistics",
          "ExtendedStatistics");

  private final Tape tape;
  private final FieldTree tree;
  private final Params cursor;
  private final Slice text = new Slice();

  /** For sorting items: each is a number, and below it a node. */
  private long[] numbered = new long[16];

  QueryReader(Tape tape) {
    this.tape = tape;
    tree = new FieldTree(tape);
    cursor = new Params(tape, NONE);
  }

  /** Overwrites both. Any query string lies in the body's array, with a gap before the body. */
  private void gather(Slice query, Slice body) {

    tree.reset(body.array());
    tree.gather(query.start(), query.end());
    tree.gather(body.start(), body.end());
  }

  /** For SQS, whose fields are like {@code Tag.1.Key}. */
  void read(Slice query, Slice body) {
    gather(query, body);
    shapeStructure(Tape.ROOT);
  }

  /**
   * For SNS, whose fields are like {@code Tags.member.1.Key} and {@code Attributes.entry.1.key}.
   */
  void readWrapped(Slice query, Slice body) {
    gather(query, body);
    shapeWrapped(Tape.ROOT);
  }

  private void shapeWrapped(int node) {
    tape.setKind(node, Tape.STRUCTURE);
    for (int child = tape.detachChildren(node), next; child != NONE; child = next) {
      next = tape.next(child);
      if (tape.firstChild(child) != NONE) unwrap(child);
      else if (isEmptyCollection(child)) continue;
      tape.addFirst(node, child);
    }
  }

  private boolean isEmptyCollection(int node) {
    return isEmpty(node) && WRAPPED.stream().anyMatch(name -> tape.isNamed(node, name));
  }

  private void unwrap(int node) {
    int wrapper = tape.firstChild(node);
    boolean isList = tape.isNamed(wrapper, "member");
    if (!isList && !tape.isNamed(wrapper, "entry")) {
      shapeWrapped(node);
      return;
    }
    orderItems(wrapper, isList ? "member" : "entry");
    tape.setValue(node, wrapper);
    if (isList) {
      tape.setKind(node, Tape.LIST);
      for (int item = tape.firstChild(node); item != NONE; item = tape.next(item)) {
        if (tape.firstChild(item) != NONE) shapeWrapped(item);
      }
    } else if (tape.isNamed(node, "MessageAttributes")) {
      shapeMap(node, "Name", "Value");
    } else {
      shapeMap(node, "key", "value");
    }
  }

  private void shape(int node) {
    if (tape.firstChild(node) != NONE) shapeStructure(node);
  }

  private void shapeStructure(int node) {
    tape.setKind(node, Tape.STRUCTURE);
    int last = NONE;
    for (int child = tape.detachChildren(node), next; child != NONE; child = next) {
      next = tape.next(child);
      if (isEmptyRepeated(child)) continue;
      var repeated = repeatedAs(child);
      if (repeated == null) {
        shape(child);
        tape.addLast(node, last, child);
        last = child;
      } else {
        shapeCollection(child, repeated);
        // It hides any plain field that has its name in JSON.
        tape.addFirst(node, child);
        if (last == NONE) last = child;
      }
    }
  }

  private @Nullable Repeated repeatedAs(int node) {
    for (var repeated : REPEATED) {
      if (tape.isNamed(node, repeated.field)) return repeated;
    }
    return null;
  }

  /** Some clients write an empty list or map as either of its names with no value. */
  private boolean isEmptyRepeated(int node) {
    if (!isEmpty(node)) return false;
    for (var repeated : REPEATED) {
      if (tape.isNamed(node, repeated.member) || tape.isNamed(node, repeated.field)) return true;
    }
    return false;
  }

  private void shapeCollection(int node, Repeated repeated) {
    // The new name may take the delimiter after the old, since a value or a field follows that.
    int name = tape.nameStart(node);

    for (int i = 0; i < repeated.member.length(); i++)
      tape.bytes()[name + i] = (byte) repeated.member.charAt(i);
    tape.setName(node, name, repeated.member.length());
    orderItems(node, repeated.field);
    if (repeated.key != null) {
      shapeMap(node, repeated.key, "Value");
    } else {
      tape.setKind(node, Tape.LIST);
      for (int item = tape.firstChild(node); item != NONE; item = tape.next(item)) shape(item);
    }
  }

  private void shapeMap(int node, String key, String valueName) {
    tape.setKind(node, Tape.STRUCTURE);
    for (int item = tape.detachChildren(node), next; item != NONE; item = next) {
      next = tape.next(item);
      shapeStructure(item);
      for (int field = tape.firstChild(item); field != NONE; field = tape.next(field)) {
        if (!tape.isNamed(field, key) && !tape.isNamed(field, valueName)) tape.setStray(field);
      }
      cursor.moveTo(item).text(key, text);
      tape.setName(item, text.start(), text.length());
      text.clear();
      int value = tape.member(item, valueName);
      if (value == NONE) tape.setText(item, 0, 0, true);
      else tape.setValue(item, value);
      tape.addFirst(node, item);
    }
  }

  /** Puts the numbered children in order. A single item may come without its number. */
  private void orderItems(int node, String field) {
    if (isEmpty(node)) return;
    if (tape.firstChild(node) == NONE || tape.member(node, "Value") != NONE) {
      int only = tape.add(0, 0);
      tape.setValue(only, node);
      tape.addLast(node, NONE, only);
      return;
    }
    int count = 0;
    for (int item = tape.detachChildren(node); item != NONE; item = tape.next(item)) {
      int name = tape.nameStart(item);
      long number = Slice.parseInt(tape.bytes(), name, name + tape.nameLength(item));
      if (number == Slice.NOT_AN_INT) throw misnumbered(field);
      if (count == numbered.length) numbered = Arrays.copyOf(numbered, 2 * count);
      numbered[count++] = number << Integer.SIZE | item;
    }
    Arrays.sort(numbered, 0, count);
    for (int i = count - 1; i >= 0; i--) {
      if (i > 0 && (numbered[i] ^ numbered[i - 1]) >>> Integer.SIZE == 0) throw misnumbered(field);
      tape.addFirst(node, (int) numbered[i]);
    }
  }

  private boolean isEmpty(int node) {
    return tape.firstChild(node) == NONE && tape.textLength(node) == 0;
  }

  private static SqsException misnumbered(String field) {
    return Params.invalid(field, "Its items must be numbered from 1.");
  }

  private static Repeated[] repeated() {
    var all = new ArrayList<Repeated>();
    for (String field :
        List.of(
            "AttributeName",
            "MessageAttributeName",
            "MessageSystemAttributeName",
            "TagKey",
            "AWSAccountId")) all.add(new Repeated(field, field + "s", null));
    all.add(new Repeated("ActionName", "Actions", null));
    for (String action : List.of("SendMessage", "DeleteMessage", "ChangeMessageVisibility"))
      all.add(new Repeated(action + "BatchRequestEntry", "Entries", null));
    for (var map : MapShape.values()) all.add(new Repeated(map.element(), map.member(), map.key()));
    // The SDKs for Java write this one in TagQueue.
    all.add(new Repeated("Tags", MapShape.TAGS.member(), MapShape.TAGS.key()));
    return all.toArray(Repeated[]::new);
  }
}
