package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import org.jspecify.annotations.Nullable;

/** What is in memory of a space in use: its floor, its retired keys and which pages it has. */
final class Space implements Encodable {
  final long id;

  /** Above the floor only. */
  final Runs retired;

  /** Exactly the pages that hold a record, so no read looks for a page that is not there. */
  final Runs pages;

  private StateStore.Floor floor;

  /**
   * No key above this is closed. It spares most writes a look at the floor and the retired keys.
   */
  private long lastClosed;

  boolean unsaved;

  /** The page last used, while it is in the cache. */
  @Nullable RecordPage recentPage;

  Space(long id) {
    this(id, new StateStore.Floor(0, 0), new Runs(), new Runs());
  }

  private Space(long id, StateStore.Floor floor, Runs retired, Runs pages) {
    this.id = id;
    this.floor = floor;
    this.retired = retired;
    this.pages = pages;
    this.lastClosed = Math.max(floor.key(), retired.last());
  }

  static Space decode(long id, Decoder in) {
    var floor = new StateStore.Floor(in.number(), in.number());
    return new Space(id, floor, Runs.decode(in), Runs.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.number(floor.key()).number(floor.revision()).value(retired).value(pages);
  }

  StateStore.Floor floor() {
    return floor;
  }

  void raiseFloor(StateStore.Floor to) {
    floor = to;
    retired.removeThrough(to.key());
    lastClosed = Math.max(lastClosed, to.key());
  }

  void retire(long key) {
    if (key > floor.key()) retired.add(key);
    lastClosed = Math.max(lastClosed, key);
  }

  boolean isUnderFloor(long key) {
    return key <= lastClosed && key <= floor.key();
  }

  boolean isClosedToCreate(long key) {
    return key <= lastClosed && (key <= floor.key() || retired.contains(key));
  }
}
