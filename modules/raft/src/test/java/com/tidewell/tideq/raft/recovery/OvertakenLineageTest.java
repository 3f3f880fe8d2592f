package com.tidewell.tideq.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.Puppets;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import com.tidewell.tideq.raft.log.Lineage;
import com.tidewell.tideq.raft.log.Lineage.Reign;
import com.tidewell.tideq.raft.log.SnapshotPoint;
import com.tidewell.tideq.raft.membership.Membership;
import com.tidewell.tideq.raft.message.Message.Ancestry;
import com.tidewell.tideq.raft.message.Message.Chunk;
import com.tidewell.tideq.raft.message.Message.Offer;
import com.tidewell.tideq.raft.message.PageBatch;
import java.util.List;

/** A leader's lineage comes by two links, so the older can come last. */
class OvertakenLineageTest {
  @Story
  void snapshotKeepsItsPastAndSoAForkIsStillFound(long seed) {
    var puppets = new Puppets(seed);
    var first = new Reign(1, 1, 11);
    var point = new SnapshotPoint(5, 2, 0, Membership.ofVoters(Trio.FOUNDERS));
    puppets.say(2, new Offer(2, 5, false));
    puppets.say(2, new Ancestry(2, 5, new Lineage(List.of(first, new Reign(2, 5, 21)))));
    puppets.say(2, new Ancestry(2, 4, new Lineage(List.of(first))));
    puppets.say(2, new Chunk(2, 1, point, new PageBatch(Bytes.EMPTY, List.of(), null)));
    puppets.simulation.runFor(200);
    assertThat(puppets.ledger.replica.appliedIndex()).isEqualTo(5);
    assertThat(puppets.ledger.replica.hasDiverged()).isFalse();

    puppets.say(3, new Ancestry(3, 5, new Lineage(List.of(first, new Reign(2, 5, 23)))));

    assertThat(puppets.ledger.replica.hasDiverged()).isTrue();
  }
}
