package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.CorruptPagesException;
import com.tidewell.tideq.base.disk.PageChange;
import com.tidewell.tideq.base.disk.PageView;

/**
 * What a checkpoint says of the whole log.
 *
 * @param logStart the end of a batch; every record before it is in its group's pages
 * @param syncedAddress the log was synced this far, so a bad batch before it is no torn tail
 */
record CheckpointHead(int version, long number, long logStart, long syncedAddress) {
  static CheckpointHead first(int version) {
    return new CheckpointHead(version, 0, 0, 0);
  }

  PageChange toChange() {
    var out = new Encoder(32).number(version);
    return new PageChange.Put(
        Keys.HEAD, out.number(number).number(logStart).number(syncedAddress).toBytes());
  }

  static CheckpointHead load(PageView pages) {
    var row = pages.get(Keys.HEAD);
    if (row == null) throw new CorruptPagesException("the checkpoint's head is missing", null);
    var in = new Decoder(row);
    int version = Format.requireKnown(in.smallNumber(), "the page database");
    return new CheckpointHead(version, in.number(), in.number(), in.number());
  }
}
