package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.storage.Pages;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one space from a store's saved pages, with no replica. */
public final class SavedSpace {
  private static final int CACHED_PAGES = 256;

  private final Records records;
  private final @Nullable Space space;

  /** The pages need have only the rows that it {@link #needs}. */
  public SavedSpace(Pages pages, long id) {
    records = new Records(pages, CACHED_PAGES, List.of());
    space = records.space(id);
  }

  /** Tells the rows that a read of those keys needs. */
  public static Predicate<Bytes> needs(long id, LongCollection keys) {
    var pages = new HashSet<Bytes>();
    var numbers = LongOpenHashSet.toSet(keys.longStream().map(RecordPage::numberOf));
    numbers.forEach(number -> pages.add(Rows.page(id, number)));
    return row ->
        row.equals(Rows.HEADER)
            || (Rows.spaceOf(row) == id
                && (new Decoder(row).choice(Rows.Kind.values()) != Rows.Kind.RECORDS
                    || pages.contains(row)));
  }

  /** Points the decoder at the key's record, and returns its revision, or 0 if it has none. */
  public long read(long key, Decoder value) {
    return space == null ? 0 : records.read(space, key, value);
  }

  /** Whether the key was retired, or is under the floor. */
  public boolean isClosed(long key) {
    return space != null && space.isClosedToCreate(key);
  }
}
