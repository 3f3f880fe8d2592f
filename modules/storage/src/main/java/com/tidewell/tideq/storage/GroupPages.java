package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.disk.PageDatabase;
import com.tidewell.tideq.base.disk.PageView;
import java.lang.ref.WeakReference;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * All tables of one group. A read looks at the open changes, then at those that a checkpoint is
 * writing, then at the database.
 */
final class GroupPages {
  /** What a change counts for beside its bytes: its index, and the room left for growth. */
  private static final int CHANGE_OVERHEAD_BYTES = 128;

  private static final int MOST_ROOM_PER_BYTE = 8;

  private final int group;
  private final PageDatabase database;
  private final Executor readers;
  private final Executor loop;
  private final IntConsumer onChange;
  private final Encoder wholeKey = new Encoder(64);
  private final Decoder keyView = new Decoder();
  private final Decoder valueView = new Decoder();
  private Changes open;
  private @Nullable Changes sealed;

  /** The last checkpoint's arrays, for the next. The collector may have them if it needs to run. */
  private WeakReference<PackedRows> spare = new WeakReference<>(null);

  /** The listener is told how many bytes of memory each change takes. */
  GroupPages(
      int group, PageDatabase database, Executor readers, Executor loop, IntConsumer onChange) {
    this.readers = readers;
    this.loop = loop;
    this.group = group;
    this.database = database;
    this.onChange = onChange;
    this.open = new Changes(group);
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
  Changes seal(Runnable save) {
    Invariant.check(sealed == null, "two checkpoints overlap");
    long usedBytes = open.rows().sizeBytes();
    var last = spare.get();
    spare.clear();
    var free = last == null ? new PackedRows() : open.takeRoomier(last);
    save.run();
    sealed = open;
    // The open rows stay in memory, so they get no more room than they have lately needed.
    boolean fits = free.capacityBytes() <= MOST_ROOM_PER_BYTE * usedBytes;
    open = fits ? new Changes(group, free) : new Changes(group);
    return sealed;
  }

  long unsavedBytes() {
    return open.rows().sizeBytes() + (sealed == null ? 0L : sealed.rows().sizeBytes());
  }

  void written() {
    if (sealed != null) spare = new WeakReference<>(sealed.rows());
    sealed = null;
  }

  private static PageView layered(Changes newest, @Nullable Changes older, PageView stored) {
    return new Overlay(newest, older == null ? stored : new Overlay(older, stored));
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
      return layered(open, sealed, database);
    }

    @Override
    public void preload(Bytes key) {
      var whole = whole(key);
      readers.execute(() -> {
        var _ = database.get(whole);
      });
    }

    @Override
    public void put(Bytes key, Bytes value) {
      change(key.array(), key.offset(), key.length(), new Decoder(value));
    }

    @Override
    public void put(Encoder key, Decoder value) {
      change(key.array(), 0, key.size(), value);
    }

    @Override
    public void put(Encoder key, Encoder value) {
      put(key, valueView.borrow(value));
    }

    @Override
    public void delete(Bytes key) {
      change(key.array(), key.offset(), key.length(), null);
    }

    @Override
    public void delete(Encoder key) {
      change(key.array(), 0, key.size(), null);
    }

    @Override
    public void clear() {
      open.clear(table, table + 1);
      onChange.accept(0);
    }

    /** Whether or not the snapshot has the sealed changes yet, with them on top it reads right. */
    @Override
    public Frozen freeze() {
      var older = sealed == null ? null : sealed.frozenCopy();
      return new FrozenTable(table, layered(open.frozenCopy(), older, database.snapshot()));
    }

    private void change(byte[] key, int offset, int length, @Nullable Decoder value) {
      int bytes = CHANGE_OVERHEAD_BYTES + length + (value == null ? 0 : value.remaining());
      wholeKey.clear();
      Keys.startPage(wholeKey, group, table).raw(key, offset, length);
      open.rows().put(keyView.borrow(wholeKey), value);
      onChange.accept(bytes);
    }
  }

  private final class FrozenTable extends Reader implements Pages.Frozen {
    private final PageView view;
    private int readsAside;
    private boolean isClosed;

    FrozenTable(int table, PageView view) {
      super(table);
      this.view = view;
    }

    @Override
    PageView view() {
      return view;
    }

    @Override
    public <T> void readAside(Function<PageReader, T> read, Consumer<T> done) {
      readsAside++;
      readers.execute(() -> {
        var result = read.apply(this);
        loop.execute(() -> {
          readsAside--;
          if (isClosed) close();
          else done.accept(result);
        });
      });
    }

    @Override
    public void close() {
      isClosed = true;
      if (readsAside == 0) view.close();
    }
  }
}
