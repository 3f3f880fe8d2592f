package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Part;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the leader that made a stream's part knows of its bodies, by sequence numbers. Uploads
 * choose bodies by log time, and an {@link Audit} checks that choice against this. It is never
 * changed.
 *
 * @param through for each subject that held messages, the last. The part has all up to there.
 * @param closedThrough the same for the runs that its repack stands for, if this leader began that
 */
record Stock(Part part, Long2LongMap through, @Nullable Long2LongMap closedThrough) {
  boolean isOf(Part other) {
    return part.point().index() == other.point().index()
        && part.bodies().equals(other.bodies())
        && Objects.equals(part.repack(), other.repack());
  }
}
