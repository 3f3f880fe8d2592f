package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One kind of entry in this node's copy of the catalog, decoded. Any thread may read it. */
public final class Table<K extends Comparable<K>, V> {
  /** The binary form of keys or of values. A value's must not be empty. */
  record Codec<T>(BiConsumer<Encoder, T> write, Function<Decoder, T> read) {}

  /** A value that can be large. */
  interface Sharing<V> {
    /** An equal value, which uses parts of the one that it replaces. */
    V sharingWith(V former);
  }

  /** Told of each change on the home loop, once readers can see it. */
  @FunctionalInterface
  public interface Listener<K, V> {
    void changed(K key, @Nullable V before, @Nullable V after);
  }

  private final int number;
  private final Codec<K> keys;
  private final BiConsumer<Encoder, V> writeValue;
  private final BiFunction<Decoder, Long, V> readValue;
  private final Map<K, V> hashed = new ConcurrentHashMap<>();
  private final NavigableMap<K, V> sorted = new ConcurrentSkipListMap<>();
  private @Nullable Map<K, Long> revisions;
  private final List<Listener<K, V>> listeners = new CopyOnWriteArrayList<>();

  Table(int number, Codec<K> keys, Codec<V> values) {
    this(number, keys, values.write, (in, _) -> values.read.apply(in));
  }

  /** For values that are read together with their revision. */
  Table(
      int number,
      Codec<K> keys,
      BiConsumer<Encoder, V> writeValue,
      BiFunction<Decoder, Long, V> readValue) {
    this.number = number;
    this.keys = keys;
    this.writeValue = writeValue;
    this.readValue = readValue;
  }

  public @Nullable V get(K key) {
    return hashed.get(key);
  }

  /** Call it before any entry is shown. */
  Table<K, V> keepingRevisions() {
    revisions = new ConcurrentHashMap<>();
    return this;
  }

  /** That of the key's last change. It is no older than a value that was read before. */
  public long revisionOf(K key) {
    return Invariant.present(revisions, "the revisions of a table").getOrDefault(key, 0L);
  }

  /**
   * A view, which off the home loop can change between two reads. {@code TreeMap}'s constructor
   * makes two, so copy it with {@code ImmutableSortedMap}.
   */
  public NavigableMap<K, V> sorted() {
    return Collections.unmodifiableNavigableMap(sorted);
  }

  public void listen(Listener<K, V> listener) {
    listeners.add(listener);
  }

  public Edit put(K key, V value) {
    var out = new Encoder(64);
    writeValue.accept(out, value);
    return new Edit(encode(key), out.toBytes().compact());
  }

  /** It walks them once and never asks their number, so they may be a view of what changes. */
  public List<Edit> putAll(SortedMap<K, V> entries) {
    var edits = new ArrayList<Edit>();
    entries.forEach((key, value) -> edits.add(put(key, value)));
    return edits;
  }

  public Edit remove(K key) {
    return new Edit(encode(key), Bytes.EMPTY);
  }

  int number() {
    return number;
  }

  boolean holds(CatalogEntry entry) {
    return holdsKey(entry.key());
  }

  boolean holdsKey(Bytes key) {
    return new Decoder(key).u8() == number;
  }

  void show(CatalogEntry entry) {
    K key = keys.read.apply(new Decoder(entry.key().slice(1, entry.key().length() - 1)));
    V before = hashed.get(key);
    V after = entry.isRemoval() ? null : read(entry, before);
    if (revisions != null) revisions.put(key, entry.revision());
    if (after == null) {
      sorted.remove(key);
      hashed.remove(key);
    } else {
      sorted.put(key, after);
      hashed.put(key, after);
    }
    for (var listener : listeners) listener.changed(key, before, after);
  }

  @SuppressWarnings("unchecked") // A value shares with its own kind.
  private V read(CatalogEntry entry, @Nullable V former) {
    V value = readValue.apply(new Decoder(entry.value()), entry.revision());
    return former != null && value instanceof Sharing<?> sharing
        ? ((Sharing<V>) sharing).sharingWith(former)
        : value;
  }

  private Bytes encode(K key) {
    var out = new Encoder(32).u8(number);
    keys.write.accept(out, key);
    return out.toBytes();
  }
}
