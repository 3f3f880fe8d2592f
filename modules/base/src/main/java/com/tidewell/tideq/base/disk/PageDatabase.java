package com.tidewell.tideq.base.disk;

/** A sorted database without a log of its own. Safe for any thread. */
public interface PageDatabase extends PageView {
  String DIRECTORY = "pages";

  /** Applies the changes in order, all or none. A crash may lose the batches since the flush. */
  void write(Iterable<PageChange> batch);

  /** Makes every batch durable. */
  void flush();

  /** The database as it is now, whatever is written later. */
  PageView snapshot();

  long sizeBytes();
}
