package com.tidewell.tideq.backup.archive;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.tidewell.tideq.backup.store.Store;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * One <i>chain</i>: all that a site has stored since its backup was started. Every call blocks.
 *
 * <pre>
 * CHAIN/begun           its {@link Beginning}, which also shows that this is the store
 * CHAIN/then/N          a {@link Sequel}
 * CHAIN/sealed          a restore has replaced the site, whose newest cut it names
 * CHAIN/wanted/TIME     a restore is reading that cut, so it is not to expire
 * CHAIN/cuts/TIME       a {@link Manifest}
 * CHAIN/purges/TIME     the purges whose messages that cut has, if any: see {@link PurgeLists}
 * CHAIN/data/TIME-ID/N  the objects of a {@link Run}
 * </pre>
 */
public record Archive(Store store, Envelope envelope, String chain) {
  static final String DATA = "data";
  private static final String CUTS = "cuts";

  private static final String PURGES = "purges";
  private static final String WANTED = "wanted";
  private static final String BEGUN = "begun";
  private static final String SEALED = "sealed";
  private static final Pattern CHAIN = Pattern.compile("chain-\\d{15}-[0-9a-f]{16}");
  private static final Pattern TIME = Pattern.compile("\\d{15}");

  /** One bad object must not make a chain pass for another cluster's. */
  private static final int CUTS_TO_TRY = 4;

  /** 0.4.0 gave the time of day for the number. */
  public static String newChain(long number, long random) {
    return "chain-%s-%016x".formatted(digits(number), random);
  }

  long number() {
    return Long.parseLong(chain.substring(chain.indexOf('-') + 1, chain.lastIndexOf('-')));
  }

  /** Oldest first. */
  public static List<Archive> allIn(Store store, Envelope envelope) throws IOException {
    return store.list("").stream()
        .filter(CHAIN.asMatchPredicate())
        .map(chain -> new Archive(store, envelope, chain))
        .toList();
  }

  /** Also shows that the store can do all that a backup asks of it. It is safe to repeat. */
  public void begin(List<String> site) throws IOException {
    begin(Beginning.first(site));
  }

  void begin(Beginning beginning) throws IOException {
    String probe = "probe-" + UUID.randomUUID();
    var first = Bytes.utf8("first");
    try {
      if (!create(probe, first)
          || create(probe, Bytes.utf8("second"))
          || !read(probe).equals(first))
        throw new IOException("it overwrites objects in spite of If-None-Match");
    } finally {
      store.delete(path(probe));
    }
    var _ = create(BEGUN, beginning.toBytes());
    var _ = isSealed();
  }

  Beginning beginning() throws IOException {
    return Beginning.decode(new Decoder(read(BEGUN)));
  }

  /** Whether it is this cluster's, which any one sound object shows. */
  boolean isUnderItsKey() throws IOException {
    if (opens(BEGUN) || opens(SEALED) || opens(Sequel.nameOf(1))) return true;
    for (long time : Iterables.limit(cuts().reversed(), CUTS_TO_TRY)) {
      if (opens(nameOfCut(time))) return true;
    }
    return false;
  }

  private boolean opens(String name) throws IOException {
    try {
      var _ = read(name);
      return true;
    } catch (BadObjectException _) {
      return false;
    }
  }

  /** Throws if the chain is not there, as when a directory is not mounted on this machine. */
  public boolean isSealed() throws IOException {
    var names = store.list(chain);
    if (hasSeal(names)) return true;
    if (names.contains(BEGUN)) return false;
    throw new BadObjectException(
        path(BEGUN) + " is missing. A directory must be mounted on every node, at the same path");
  }

  /** The same, for a chain that is known to be there. */
  boolean hasSeal() throws IOException {
    return hasSeal(store.list(chain));
  }

  private boolean hasSeal(List<String> names) throws IOException {
    if (!names.contains(SEALED)) return false;
    // Only the cluster's secret can stop it.
    var _ = read(SEALED);
    return true;
  }

  /** Returns whether it was open until now. */
  public boolean seal(long newestMillis) throws IOException {
    return create(SEALED, new Encoder(0).signed(newestMillis).toBytes());
  }

  /** The time of its site's newest cut as it was sealed. All who restore it so go by the same. */
  public long sealedMillis() throws IOException {
    return new Decoder(read(SEALED)).signed();
  }

  /** See {@link Expiry}. */
  public void want(long cutMillis) throws IOException {
    var _ = create(WANTED + "/" + digits(cutMillis), Bytes.EMPTY);
  }

  /** The times of the wanted cuts after that one, oldest first. */
  List<Long> wantedAfter(long timeMillis) throws IOException {
    return numbersIn(WANTED, timeMillis);
  }

  /** Their times, oldest first. */
  public List<Long> cuts() throws IOException {
    return cutsAfter(-1);
  }

  public List<Long> cutsAfter(long timeMillis) throws IOException {
    return numbersIn(CUTS, timeMillis);
  }

  /**
   * The times of the cuts that list purges, oldest first. Some of those may not have been stored.
   */
  List<Long> cutsWithPurges() throws IOException {
    return numbersIn(PURGES, -1);
  }

  List<Long> numbersIn(String folder, long after) throws IOException {
    return store.list(path(folder), after < 0 ? "" : digits(after)).stream()
        .filter(TIME.asMatchPredicate())
        .map(Long::valueOf)
        .toList();
  }

  public Manifest cut(long timeMillis) throws IOException {
    return Manifest.decode(new Decoder(read(nameOfCut(timeMillis))));
  }

  public void add(Manifest cut, List<PurgeNote> purges) throws IOException {
    if (isSealed()) throw new IOException("a restore has sealed the backup");
    long time = cut.timeMillis();
    var list = new Encoder(0).list(purges).signed(cut.listedBeforeMillis());
    boolean isListed = purges.isEmpty() || create(nameOfPurges(time), list.toBytes());
    if (!isListed || !create(nameOfCut(time), cut.toBytes()))
      throw new IOException("another node has stored a cut of the same time");
  }

  /** See {@link Store#create}. */
  public boolean create(String name, Bytes content) throws IOException {
    return store.create(path(name), envelope.close(path(name), content));
  }

  public Bytes read(String name) throws IOException {
    byte[] object = store.read(path(name));
    if (object == null) throw new BadObjectException(path(name) + " is missing");
    return envelope.open(path(name), object);
  }

  String path(String name) {
    return chain + "/" + name;
  }

  static String nameOfPurges(long timeMillis) {
    return PURGES + "/" + digits(timeMillis);
  }

  static String nameOfCut(long timeMillis) {
    return CUTS + "/" + digits(timeMillis);
  }

  /** They sort as their numbers do. */
  static String digits(long timeMillis) {
    return Strings.padStart(Long.toString(Math.max(0, timeMillis)), 15, '0');
  }
}
