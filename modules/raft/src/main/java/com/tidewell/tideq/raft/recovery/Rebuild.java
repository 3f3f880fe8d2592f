package com.tidewell.tideq.raft.recovery;

import com.google.common.collect.ImmutableList;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;

/**
 * A peer's run on a disk that has reported a loss. All its replicas began as suspects, so it can
 * have promised something only where a leader has been at work since.
 *
 * @param lossMark that of its {@link Doubts}
 * @param groups where this node has seen that happen, in this run or an earlier one with that mark
 */
record Rebuild(long boot, long lossMark, List<Integer> groups) implements Encodable {
  Rebuild with(int group) {
    return new Rebuild(
        boot, lossMark, ImmutableList.<Integer>builder().addAll(groups).add(group).build());
  }

  @Override
  public void encode(Encoder out) {
    out.fixed64(boot).fixed64(lossMark).list(groups, (to, group) -> to.number(group));
  }

  static Rebuild decode(Decoder in) {
    return new Rebuild(in.fixed64(), in.fixed64(), in.list(Decoder::smallNumber));
  }
}
