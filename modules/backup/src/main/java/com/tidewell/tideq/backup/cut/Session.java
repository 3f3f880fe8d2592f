package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.base.Loop;
import java.util.function.Consumer;

/** A node's use of one setting, from when it hears of it until that changes. */
public final class Session {
  /**
   * The setting's numbers.
   *
   * @param id equal on the nodes that go by the same setting
   * @param isElsewhere whether the setting was made for a cluster at other addresses
   * @param claimedMillis as in the setting
   */
  public record Terms(
      long id,
      boolean isElsewhere,
      long startedMillis,
      long claimedMillis,
      long everyMillis,
      long keepMillis,
      int objectBytes) {}

  final Loop home;
  final Archive archive;
  final Errands errands;
  final Terms terms;

  /** When the newest cut was taken, by the loop's clock: a time of day may lie in the future. */
  private volatile long takenMillis;

  private volatile long cutMillis = -1;

  private volatile String problem = "";
  private boolean isOver;

  public Session(Loop home, Archive archive, Errands errands, Terms terms) {
    this.home = home;
    this.archive = archive;
    this.errands = errands;
    this.terms = terms;
    takenMillis = home.nowMillis() - ageOf(terms.startedMillis);
  }

  public Archive archive() {
    return archive;
  }

  /** Safe for any thread. */
  public News news() {
    return new News(terms.id, cutMillis, Math.max(0, home.nowMillis() - takenMillis), problem);
  }

  private long ageOf(long wallMillis) {
    return Math.max(0, home.wallMillis() - wallMillis);
  }

  /** Each node looks for itself, since the rest of its site may be gone. */
  public void watchForSeal(Consumer<Boolean> afterEachLook) {
    if (isOver) return;
    Consumer<Boolean> looked =
        isSealed -> {
          afterEachLook.accept(isSealed);
          home.schedule(terms.everyMillis, () -> watchForSeal(afterEachLook));
        };
    errands.run(home, archive::isSealed, looked, _ -> looked.accept(false));
  }

  public void end() {
    isOver = true;
    errands.workers().execute(archive.store()::close);
  }

  boolean isOver() {
    return isOver;
  }

  /** For a cut that was found in the store. */
  void hearOfCut(long timeMillis) {
    if (timeMillis > cutMillis) hear(new News(terms.id, timeMillis, ageOf(timeMillis), problem));
  }

  void hear(News told) {
    if (told.session() != terms.id) return;
    cutMillis = Math.max(cutMillis, told.cutMillis());
    takenMillis = Math.max(takenMillis, home.nowMillis() - told.ageMillis());
    problem = told.problem();
  }
}
