package com.tidewell.tideq.backup.archive;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A folder of objects that are numbered from 0. Later cuts may add to it.
 *
 * @param bornMillis the time of the cut for which it was begun
 * @param id by chance, but for the mark of a build that audits its uploads
 * @param objects how many of them count
 * @param bytes the size of their content
 */
public record Run(long bornMillis, long id, int objects, long bytes) implements Encodable {
  /**
   * It lies in the ID, so that 0.4.0 carries it along, and leaves it off the runs that it begins.
   */
  private static final long AUDITED = 0xa0d17e;

  private static final int BITS_BY_CHANCE = 40;

  public static Run begin(long bornMillis, long random) {
    return new Run(
        bornMillis, (AUDITED << BITS_BY_CHANCE) | (random >>> (Long.SIZE - BITS_BY_CHANCE)), 0, 0);
  }

  /** The first tells, since it comes from the last repack, and 0.4.0's could leave bodies out. */
  public static boolean areAudited(List<Run> runs) {
    return !runs.isEmpty() && runs.getFirst().id >>> BITS_BY_CHANCE == AUDITED;
  }

  public static long bytesOf(List<Run> runs) {
    return runs.stream().mapToLong(Run::bytes).sum();
  }

  /** Oldest first. */
  public static List<String> namesOf(List<Run> runs) {
    return runs.stream()
        .flatMap(run -> IntStream.range(0, run.objects).mapToObj(run::name))
        .toList();
  }

  public Run with(int objectBytes) {
    return new Run(bornMillis, id, objects + 1, bytes + objectBytes);
  }

  /** Within its chain. */
  public String name(int object) {
    return folder() + "/" + object;
  }

  String folder() {
    return "%s/%s-%016x".formatted(Archive.DATA, Archive.digits(bornMillis), id);
  }

  @Override
  public void encode(Encoder out) {
    out.number(bornMillis).fixed64(id).number(objects).number(bytes);
  }

  static Run decode(Decoder in) {
    return new Run(in.number(), in.fixed64(), in.smallNumber(), in.number());
  }
}
