package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** What is always in memory of one space: its floor, its retired keys and which pages it has. */
final class Space implements Encodable {
  final long id;

  /** Above the floor only. */
  final Runs retired;

  /** Exactly the pages that hold a record, so no read looks for a page that is not there. */
  final Runs pages;

  StateStore.Floor floor;
  boolean unsaved;

  Space(long id) {
    this(id, new StateStore.Floor(0, 0), new Runs(), new Runs());
  }

  private Space(long id, StateStore.Floor floor, Runs retired, Runs pages) {
    this.id = id;
    this.floor = floor;
    this.retired = retired;
    this.pages = pages;
  }

  static Space decode(long id, Decoder in) {
    var floor = new StateStore.Floor(in.number(), in.number());
    return new Space(id, floor, Runs.decode(in), Runs.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.number(floor.key()).number(floor.revision()).value(retired).value(pages);
  }

  boolean isClosedToCreate(long key) {
    return key <= floor.key() || retired.contains(key);
  }
}
