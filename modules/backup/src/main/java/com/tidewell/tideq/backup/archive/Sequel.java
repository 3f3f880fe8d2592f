package com.tidewell.tideq.backup.archive;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What became of a chain's site. Without these, a chain that its site has left looks like one whose
 * site is lost.
 *
 * @param site some addresses of the cluster that goes on
 * @param lastMillis a later cut shows that the site has come back to the chain, which voids this
 * @param chain where it was continued, or empty
 * @param place that chain's, unless it is in the same store
 */
public record Sequel(
    Kind kind, List<String> site, long lastMillis, String chain, @Nullable Place place)
    implements Encodable {
  /** How the chain ended. */
  public enum Kind {
    STOPPED,
    CONTINUED,
    /** It counts only while the chain is sealed. */
    RESTORED
  }

  static final String FOLDER = "then";

  public static Sequel stopped(List<String> site, long lastMillis) {
    return new Sequel(Kind.STOPPED, site, lastMillis, "", null);
  }

  public static Sequel movedTo(
      @Nullable Place place, String chain, List<String> site, long lastMillis) {
    return new Sequel(Kind.CONTINUED, site, lastMillis, chain, place);
  }

  static Sequel restoredAt(List<String> site) {
    return new Sequel(Kind.RESTORED, site, Long.MAX_VALUE, "", null);
  }

  /** Those that hold, oldest first. It blocks. */
  static List<Sequel> of(Archive chain) throws IOException {
    var holding = new ArrayList<Sequel>();
    for (long number : chain.numbersIn(FOLDER, -1)) {
      var sequel = decode(new Decoder(chain.read(nameOf(number))));
      boolean holds =
          sequel.kind == Kind.RESTORED
              ? chain.hasSeal()
              : chain.cutsAfter(sequel.lastMillis).isEmpty();
      if (holds) holding.add(sequel);
    }
    return holding;
  }

  /** It blocks. */
  public void addTo(Archive chain) throws IOException {
    long number = Iterables.getLast(chain.numbersIn(FOLDER, -1), 0L) + 1;
    while (!chain.create(nameOf(number), toBytes())) number++;
  }

  static String nameOf(long number) {
    return FOLDER + "/" + Archive.digits(number);
  }

  @Override
  public void encode(Encoder out) {
    out.choice(kind).list(site, Encoder::text).signed(lastMillis).text(chain).bool(place != null);
    if (place != null) out.value(place);
  }

  private static Sequel decode(Decoder in) {
    return new Sequel(
        in.choice(Kind.values()),
        in.list(Decoder::text),
        in.signed(),
        in.text(),
        in.bool() ? Place.decode(in) : null);
  }
}
