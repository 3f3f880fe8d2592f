package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.disk.PageDatabase;
import com.tidewell.tideq.base.disk.PageView;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * All tables of one group. A read looks at the open changes, then at those that a checkpoint is
 * writing, then at the database.
 */
final class GroupPages {
  /** About what a change costs on the heap, beside its bytes. */
  private static final int CHANGE_OVERHEAD_BYTES = 128;

  private final int group;
  private final PageDatabase database;
  private final IntConsumer onChange;
  private OpenChanges open;
  private @Nullable PackedChanges sealed;

  /** The listener is told how many bytes of memory each change takes. */
  GroupPages(int group, PageDatabase database, IntConsumer onChange) {
    this.group = group;
    this.database = database;
    this.onChange = onChange;
    this.open = new OpenChanges(group);
  }

  Pages table(int table) {
    return new Table(Objects.checkIndex(table, Keys.TABLES));
  }

  void clearAll() {
    open.clear(0, Keys.TABLES);
  }

  /**
   * Gives the changes since the last call, with those that the task makes. They are read from here
   * until {@link #written}.
   */
  PackedChanges seal(Runnable save) {
    Invariant.check(sealed == null, "two checkpoints overlap");
    // The open changes have been promoted by now. Even when dead, they would keep all that is added
    // to them alive through young collections.
    open = open.copy();
    save.run();
    sealed = open.pack();
    open = new OpenChanges(group);
    return sealed;
  }

  void written() {
    sealed = null;
  }

  private PageView onTopOf(PageView stored, Changes newest) {
    return new Overlay(newest, sealed == null ? stored : new Overlay(sealed, stored));
  }

  private abstract class Reader implements PageReader {
    final int table;

    Reader(int table) {
      this.table = table;
    }

    abstract PageView view();

    @Override
    public @Nullable Bytes get(Bytes key) {
      return view().get(whole(key));
    }

    @Override
    public void scan(Bytes from, Bytes to, Visitor visitor) {
      if (from.compareTo(to) < 0) scanWhole(whole(from), whole(to), visitor);
    }

    @Override
    public void scanFrom(Bytes from, Visitor visitor) {
      scanWhole(whole(from), Keys.table(group, table + 1), visitor);
    }

    Bytes whole(Bytes key) {
      return Keys.page(group, table, key);
    }

    private void scanWhole(Bytes from, Bytes to, Visitor visitor) {
      int prefix = Keys.PAGE_PREFIX_BYTES;
      view()
          .scan(
              from,
              to,
              (key, value) -> visitor.visit(key.slice(prefix, key.length() - prefix), value));
    }
  }

  private final class Table extends Reader implements Pages {
    Table(int table) {
      super(table);
    }

    @Override
    PageView view() {
      return onTopOf(database, open);
    }

    @Override
    public void put(Bytes key, Bytes value) {
      open.put(whole(key), value.compact());
      onChange.accept(CHANGE_OVERHEAD_BYTES + key.length() + value.length());
    }

    @Override
    public void delete(Bytes key) {
      open.put(whole(key), null);
      onChange.accept(CHANGE_OVERHEAD_BYTES + key.length());
    }

    @Override
    public void clear() {
      open.clear(table, table + 1);
      onChange.accept(0);
    }

    /** Whether or not the snapshot has the sealed changes yet, with them on top it reads right. */
    @Override
    public Frozen freeze() {
      return new FrozenTable(table, onTopOf(database.snapshot(), open.pack()));
    }
  }

  private final class FrozenTable extends Reader implements Pages.Frozen {
    private final PageView view;

    FrozenTable(int table, PageView view) {
      super(table);
      this.view = view;
    }

    @Override
    PageView view() {
      return view;
    }

    @Override
    public void close() {
      view.close();
    }
  }
}
