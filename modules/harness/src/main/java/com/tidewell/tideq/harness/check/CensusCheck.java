package com.tidewell.tideq.harness.check;

import com.google.common.collect.Sets;
import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks counts and listings. Each must include the messages that were present throughout the call,
 * and may include those that were perhaps present at some time in it. In a quiet queue the two
 * bounds meet.
 */
final class CensusCheck {
  private final Intervals present = new Intervals();

  /** Those of the present messages whose ID some client has learned. */
  private final Intervals named = new Intervals();

  private final Intervals perhapsPresent = new Intervals();
  private final Intervals inFlight = new Intervals();
  private final Intervals delayed = new Intervals();
  private final QueueHistory queue;

  private CensusCheck(QueueHistory queue) {
    this.queue = queue;
  }

  static void check(QueueHistory queue) {
    var check = new CensusCheck(queue);
    queue.messages().forEach(check::add);
    check.checkCounts(queue.all(Event.Count.class).stream().filter(c -> c.call().ok()).toList());
    check.checkListings(
        queue.all(Event.Listing.class).stream().filter(l -> !l.pages().isEmpty()).toList());
  }

  private void add(Message message) {
    Lifetime life = message.lifetime();
    present.add(life.existsBy(), life.mayBeGoneFrom());
    if (message.id() != Fingerprint.NONE) {
      named.add(life.existsBy(), life.mayBeGoneFrom());
    }
    for (int copy = 0; copy < message.mostCopies(); copy++) {
      perhapsPresent.add(life.mayExistFrom(), life.goneBy());
    }
    long delayedUntil = Math.min(MessageCheck.delayedUntil(message), life.mayBeGoneFrom());
    if (life.existsBy() < delayedUntil) {
      delayed.add(life.existsBy(), delayedUntil);
    }
    for (Claim claim : message.claims()) {
      inFlight.add(claim.call().endNanos(), Math.min(claim.hiddenUntil(), life.mayBeGoneFrom()));
    }
  }

  private void checkCounts(List<Event.Count> counts) {
    var spans = new Intervals();
    // An interval touches a span if it starts by the span's end and ends at or after its start.
    var reversedSpans = new Intervals();
    for (Event.Count count : counts) {
      spans.add(count.call().startNanos(), count.call().endNanos());
      reversedSpans.add(count.call().endNanos() + 1, count.call().startNanos() - 1);
    }
    int[] least = present.enclosing(spans);
    int[] most = perhapsPresent.enclosing(reversedSpans);
    int[] leastInFlight = inFlight.enclosing(spans);
    int[] leastDelayed = delayed.enclosing(spans);
    for (int i = 0; i < counts.size(); i++) {
      Event.Count count = counts.get(i);
      if (count.total() < least[i]
          || count.total() > most[i]
          || count.visible() < 0
          || count.inFlight() < leastInFlight[i]
          || count.delayed() < leastDelayed[i]) {
        String bounds =
            "%d to %d in all, with at least %d in flight and %d delayed"
                .formatted(least[i], most[i], leastInFlight[i], leastDelayed[i]);
        queue.report(Promise.EXACT_COUNTS, () -> count + " should be " + bounds);
      }
    }
  }

  private void checkListings(List<Event.Listing> listings) {
    var spans = new Intervals();
    listings.forEach(listing -> spans.add(startOf(listing), endOf(listing)));
    int[] required = named.enclosing(spans);
    for (int i = 0; i < listings.size(); i++) {
      checkListing(listings.get(i), required[i]);
    }
    matchNameless(listings);
  }

  /**
   * Each message that a listing needs, and whose ID is unknown, must have a strange ID to itself.
   */
  private void matchNameless(List<Event.Listing> listings) {
    var holders = new HashMap<Long, Set<Long>>();
    for (Message message : queue.messages()) {
      if (message.id() != Fingerprint.NONE || message.lifetime().existsBy() == Call.NEVER) {
        continue;
      }
      var fitting = idsThatFit(message, listings);
      if (fitting.isPresent() && !takeOneOf(fitting.get(), holders, new HashSet<>())) {
        queue.report(Promise.EXACT_LISTINGS, message, "no listed ID can be its");
      }
    }
  }

  /** Those in every listing that needs the message, if any does, and in none before its send. */
  private Optional<Set<Long>> idsThatFit(Message message, List<Event.Listing> listings) {
    var earlier =
        listings.stream()
            .flatMap(listing -> listing.pages().stream())
            .filter(page -> page.call().endNanos() < message.firstSentNanos());
    return listings.stream()
        .filter(listing -> listing.complete() && mustList(listing, message))
        .map(listing -> strangersIn(listing.pages().stream()))
        .reduce((some, others) -> Sets.intersection(some, others).immutableCopy())
        .map(inAll -> Sets.difference(inAll, strangersIn(earlier)).immutableCopy());
  }

  /**
   * Takes an ID that is free, or whose holder can take another.
   *
   * @param holders for each ID that is taken, all that fit its holder
   */
  private static boolean takeOneOf(Set<Long> ids, Map<Long, Set<Long>> holders, Set<Long> tried) {
    for (long id : ids) {
      if (tried.add(id)
          && (!holders.containsKey(id) || takeOneOf(holders.get(id), holders, tried))) {
        holders.put(id, ids);
        return true;
      }
    }
    return false;
  }

  private Set<Long> strangersIn(Stream<Event.Page> pages) {
    return pages
        .flatMap(page -> page.messageIds().longStream().boxed())
        .filter(id -> queue.withId(id) == null)
        .collect(Collectors.toSet());
  }

  private void checkListing(Event.Listing listing, int required) {
    var listed = new LongOpenHashSet();
    int found = 0;
    for (Event.Page page : listing.pages()) {
      for (long id : page.messageIds()) {
        Message message = queue.withId(id);
        if (!listed.add(id)) {
          Call call = page.call();
          queue.report(Promise.EXACT_LISTINGS, () -> "page " + call + " repeats " + message);
        } else if (message != null && mustList(listing, message)) {
          found++;
        }
      }
    }
    int skipped = required - found;
    if (listing.complete() && skipped > 0) {
      queue.report(Promise.EXACT_LISTINGS, () -> describeGap(listing, listed, skipped));
    }
  }

  private String describeGap(Event.Listing listing, LongOpenHashSet listed, int skipped) {
    return "a listing of %d pages from %s skips %d, such as %s"
        .formatted(
            listing.pages().size(),
            listing.pages().getFirst().call(),
            skipped,
            queue.messages().stream()
                .filter(message -> message.id() != Fingerprint.NONE)
                .filter(message -> mustList(listing, message) && !listed.contains(message.id()))
                .limit(1)
                .toList());
  }

  private static boolean mustList(Event.Listing listing, Message message) {
    return message.lifetime().presentThroughout(startOf(listing), endOf(listing));
  }

  private static long startOf(Event.Listing listing) {
    return listing.pages().getFirst().call().startNanos();
  }

  private static long endOf(Event.Listing listing) {
    return listing.pages().getLast().call().endNanos();
  }
}
