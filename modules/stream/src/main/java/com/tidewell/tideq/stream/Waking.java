package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.SleepTag;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/** Applies the commands that wake messages. Each gives those that it woke. */
final class Waking {
  /** These two keep a command to a few milliseconds. They are part of its meaning. */
  private static final int MOST_PAGES = 256;

  private static final int MOST_MESSAGES = 8192;

  private Waking() {}

  static LongList due(MessageIndex index, Command.Wake wake, long logMillis) {
    var subject = index.subject(wake.subject());
    var sleep = index.sleep();
    long nowMillis = sleep.clock().at(logMillis);
    var woken = new LongArrayList();
    long after = wake.after();
    for (int pages = 0; pages < MOST_PAGES && woken.size() < MOST_MESSAGES; pages++) {
      long number = sleep.firstPageAfter(subject, after, sum -> sum.firstDueMillis() < nowMillis);
      if (number == Sleep.NEVER) break;
      var page = index.page(subject, number);
      for (long rest = SleepIndex.slotsAfter(page, after); rest != 0; rest &= rest - 1) {
        int slot = SlotPage.firstOf(rest);
        if (sleep.summaryOf(page, slot).firstDueMillis() >= nowMillis) continue;
        wake(page, slot, logMillis);
        woken.add(number * PageId.SLOTS + slot);
      }
      index.tagsChanged(subject, page);
      after = page.id().sequenceOf(PageId.SLOTS - 1);
    }
    return woken;
  }

  static LongList one(MessageIndex index, Command.WakeOne wake, long logMillis) {
    var page = index.pageHolding(wake.subject(), wake.sequence());
    int slot = PageId.slotOf(wake.sequence());
    if (page == null || !SleepTag.isAsleep(page.tag(slot))) return LongList.of();
    long tag = page.tag(slot);
    if (wake.keepsStart()) page.setTag(slot, SleepTag.wokenAfter(tag, SleepTag.seconds(tag)));
    else wake(page, slot, logMillis);
    index.tagsChanged(index.subject(wake.subject()), page);
    return LongList.of(wake.sequence());
  }

  private static void wake(IndexPage page, int slot, long logMillis) {
    long seconds = Math.ceilDiv(Math.max(0, logMillis - page.timeMillis(slot)), 1000);
    page.setTag(slot, SleepTag.wokenAfter(page.tag(slot), seconds));
  }
}
