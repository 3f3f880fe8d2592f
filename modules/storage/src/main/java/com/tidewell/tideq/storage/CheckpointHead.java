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
record CheckpointHead(long number, long logStart, long syncedAddress) {
  static final CheckpointHead FIRST = new CheckpointHead(0, 0, 0);

  PageChange toChange() {
    var out = new Encoder(32).number(Format.VERSION);
    return new PageChange.Put(
        Keys.HEAD, out.number(number).number(logStart).number(syncedAddress).toBytes());
  }

  static CheckpointHead load(PageView pages) {
    var row = pages.get(Keys.HEAD);
    if (row == null) throw new CorruptPagesException("the checkpoint's head is missing", null);
    var in = new Decoder(row);
    Format.requireKnown(in.smallNumber(), "the page database");
    return new CheckpointHead(in.number(), in.number(), in.number());
  }
}
