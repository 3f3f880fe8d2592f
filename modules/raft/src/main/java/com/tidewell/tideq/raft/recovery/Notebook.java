package com.tidewell.tideq.raft.recovery;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Inspector;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A few numbered values of this node alone, each durable as soon as the log is synced. */
public final class Notebook {
  // Positive numbers are the peers' sightings.
  static final int HISTORY = -1;
  static final int DOUBTS = -2;
  static final int GROUP_DOUBTS = -3;
  // Release 0.4.0 has used -4.
  static final int WENT_BACK = -5;

  private static final int STORAGE_GROUP = -1;

  private final GroupStorage storage;
  private final Pages pages;

  Notebook(Storage node, Loop loop) {
    storage = node.attach(STORAGE_GROUP, loop);
    pages = storage.pages(0);
    storage.replay((_, record) -> pages.put(record.head(), record.body()));
  }

  /** The numbers that have a value on the disk of a node that has not started. */
  public static List<Integer> savedNumbers(Inspector inspector) {
    var numbers = new ArrayList<Integer>();
    inspector.scanSaved(STORAGE_GROUP, 0, (key, _) -> numbers.add(new Decoder(key).fixed32()));
    inspector.scanUnsaved(
        STORAGE_GROUP, record -> numbers.add(new Decoder(record.head()).fixed32()));
    return numbers;
  }

  @Nullable Decoder read(int number) {
    var value = pages.get(key(number));
    return value == null ? null : new Decoder(value);
  }

  /** Visits the values whose numbers are positive. */
  void readPositive(BiConsumer<Integer, Decoder> visitor) {
    pages.scan(
        key(1),
        key(Integer.MIN_VALUE),
        (key, value) -> {
          visitor.accept(new Decoder(key).fixed32(), new Decoder(value));
          return true;
        });
  }

  @CanIgnoreReturnValue
  Location write(int number, Encodable value) {
    var bytes = value.toBytes();
    pages.put(key(number), bytes);
    return storage.append(key(number), bytes);
  }

  void whenSynced(Runnable task) {
    storage.whenSynced(task);
  }

  private static Bytes key(int number) {
    return new Encoder(Integer.BYTES).fixed32(number).toBytes();
  }
}
