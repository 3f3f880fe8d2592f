package com.tidewell.tideq.backup.restore;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.api.SavedQueue.Page;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.BadObjectException;
import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.backup.restore.QueueSearch.Plan;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.queue.store.Envelope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one queue from the backup, a page at a time. It blocks, and one thread at a time may use
 * it.
 *
 * <p>A token holds all that a page needs, so what this keeps of the last page only saves time.
 */
public final class QueueReader {
  /**
   * A token after the first.
   *
   * @param foundMillis the time of the cut or purge, so that no later one takes its place
   * @param cutMillis that of the part's cut, whose objects it counts
   */
  private record Position(
      long foundMillis, int part, long cutMillis, long afterSequence, int object)
      implements Encodable {
    Position at(long sequence, int inObject) {
      return new Position(foundMillis, part, cutMillis, sequence, inObject);
    }

    @Override
    public void encode(Encoder out) {
      out.fixed64(foundMillis).number(part).number(cutMillis).number(afterSequence).number(object);
    }

    static Position decode(Decoder in) {
      return new Position(
          in.fixed64(), in.smallNumber(), in.number(), in.number(), in.smallNumber());
    }
  }

  /** A page in the making. */
  private static final class Gathered {
    final List<Bytes> payloads = new ArrayList<>();

    /** The place in its stretch of the next message. */
    int next;

    private final Stretch messages;
    private long bytes;
    private boolean isFull;

    Gathered(Stretch messages, int first) {
      this.messages = messages;
      next = first;
    }

    boolean takesMore() {
      return !isFull && next < messages.sequences().length();
    }

    /** Takes the next message, if it has room. */
    void add(Bytes body) {
      long tag = messages.tags().get(messages.sequences().get(next));
      var payload = Envelope.open(tag, body).payload();
      bytes += Payloads.allowanceFor(payload);
      isFull =
          !payloads.isEmpty() && (bytes > Page.MOST_BYTES || payloads.size() == Page.MOST_MESSAGES);
      if (isFull) return;
      payloads.add(payload.compact());
      next++;
    }
  }

  /** One search may read the whole chain, so it settles as many messages as it can. */
  private static final int MOST_STRAYS = 16_384;

  /** Added to the time of the newest cut in a first token. To 0.4.0 that is a time yet to come. */
  private static final long AFTER_CUT = 1L << 62;

  /** A page ends after so many, even if none had a body of the queue. */
  private static final int OBJECTS_PER_PAGE = 16;

  /** A page of the index, with its records, takes about so much while a stretch is read. */
  private static final int PAGE_BYTES = 2_048;

  private final Archive current;
  private final SavedQueue wanted;
  private final Supplier<List<String>> keyIds;
  private final int objectBytes;

  /** The last first token, and what it became, for a client that goes on giving the former. */
  private long asked = -1;

  private long answered = -1;

  private @Nullable Plan plan;
  private @Nullable Stretch stretch;
  private @Nullable StrayBodies strays;
  private String objectName = "";
  private Bytes object = Bytes.EMPTY;

  /**
   * It also looks in the other chains of that store.
   *
   * @param keyIds gives those of the tenant that asks
   */
  public QueueReader(
      Archive current, SavedQueue wanted, Supplier<List<String>> keyIds, int objectBytes) {
    this.current = current;
    this.wanted = wanted;
    this.keyIds = keyIds;
    this.objectBytes = objectBytes;
  }

  /** It gives an empty page while the cut that must show a purge is still to come. */
  public Page read(Bytes token) throws IOException {
    if (token.length() == Long.BYTES) {
      long first = new Decoder(token).fixed64();
      if (wanted.isBeforePurge() && first >= 0 && mustWait(first))
        return Page.empty(SavedQueue.firstToken(answered));
      var found = search(wanted.untilMillis());
      return new Page(found.found(), List.of(), 0, startOf(found, 0));
    }
    var position = positionOf(token);
    var known =
        plan != null && plan.found().timeMillis() == position.foundMillis
            ? plan
            : search(position.foundMillis);
    var source = position.part < known.sources().size() ? known.sources().get(position.part) : null;
    if (source == null
        || source.cut().timeMillis() != position.cutMillis
        || known.found().timeMillis() != position.foundMillis)
      throw new RejectedException("The cut that was being read has expired.");
    if (stretch == null || !stretch.covers(source, position.afterSequence)) {
      stretch = Stretch.read(source, position.afterSequence, Math.max(1, objectBytes / PAGE_BYTES));
      strays = null;
    }
    return read(known, stretch, position);
  }

  /** The cut after the one that was newest at the call may have begun before that. */
  private boolean mustWait(long first) throws IOException {
    if (first >= AFTER_CUT) {
      answered = first;
      asked = first;
    } else if (first != asked) {
      answered = AFTER_CUT + Iterables.getLast(current.cuts(), 0L);
      asked = first;
    }
    return current.cutsAfter(answered - AFTER_CUT).size() < 2
        && (wanted.untilMillis() > AFTER_CUT || current.cutsAfter(wanted.untilMillis()).isEmpty());
  }

  private Plan search(long untilMillis) throws IOException {
    var shelf = Shelf.in(current.store(), current.envelope()).endingWith(current);
    plan = new QueueSearch(shelf, wanted.until(untilMillis), keyIds.get()).find();
    return plan;
  }

  /**
   * A subject's bodies were uploaded in order, some of them twice. Those that are passed get a page
   * of their own, so that the order holds.
   */
  private Page read(Plan known, Stretch messages, Position from) throws IOException {
    var sequences = messages.sequences();
    var page = new Gathered(messages, messages.indexAfter(from.afterSequence));
    int first = page.next;
    int passed = first;
    int at = from.object;
    int end = (int) Math.min(messages.bodies().size(), (long) at + OBJECTS_PER_PAGE);
    while (page.takesMore() && passed <= page.next && at < end) {
      for (var body : bodiesIn(messages, at).tailMap(sequences.get(page.next)).entrySet()) {
        passed = messages.indexAfter(body.getKey() - 1);
        if (passed > page.next || !page.takesMore()) break;
        if (sequences.get(page.next) == body.getKey()) page.add(body.getValue());
      }
      if (page.takesMore() && passed <= page.next) at++;
    }
    if (at >= messages.bodies().size()) passed = sequences.length();
    if (page.next == first && passed > first) addStrays(messages, page, passed);
    Bytes token;
    if (page.next < sequences.length()) token = from.at(sequences.get(page.next) - 1, at).toBytes();
    else if (messages.lastSequence() == Long.MAX_VALUE) token = startOf(known, from.part + 1);
    else token = from.at(messages.lastSequence(), at).toBytes();
    return new Page(known.found(), page.payloads, page.next - first - page.payloads.size(), token);
  }

  private void addStrays(Stretch messages, Gathered page, int passed) throws IOException {
    if (strays == null) strays = new StrayBodies(messages);
    var sought =
        messages.sequences().asList().subList(page.next, Math.min(passed, page.next + MOST_STRAYS));
    var found = strays.find(sought, Page.MOST_BYTES);
    for (long sequence : sought) {
      if (sequence > found.throughSequence() || !page.takesMore()) return;
      var body = found.bodies().get(sequence);
      if (body == null) page.next++;
      else page.add(body);
    }
  }

  private NavigableMap<Long, Bytes> bodiesIn(Stretch messages, int position) throws IOException {
    String name = messages.bodies().get(position);
    try {
      if (!name.equals(objectName)) object = messages.source().cut().archive().read(name);
    } catch (BadObjectException _) {
      // Its bodies are sought elsewhere.
      object = Bytes.EMPTY;
    }
    objectName = name;
    var bodies = new TreeMap<Long, Bytes>();
    Records.readBodies(
        object,
        (subject, sequence, body) -> {
          if (subject == messages.source().subject()) bodies.put(sequence, body);
        });
    return bodies;
  }

  private static Bytes startOf(Plan plan, int part) {
    if (part == plan.sources().size()) return Bytes.EMPTY;
    return new Position(
            plan.found().timeMillis(), part, plan.sources().get(part).cut().timeMillis(), 0, 0)
        .toBytes();
  }

  private static Position positionOf(Bytes token) {
    try {
      var position = Position.decode(new Decoder(token));
      if (position.afterSequence >= 0 && position.afterSequence < Long.MAX_VALUE) return position;
    } catch (MalformedException _) {
      // It is rejected below.
    }
    throw new RejectedException("The NextToken is not one of this action's.");
  }
}
