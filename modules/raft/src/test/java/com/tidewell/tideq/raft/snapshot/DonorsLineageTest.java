package com.tidewell.tideq.raft.snapshot;

import static com.tidewell.tideq.raft.Puppets.REAL;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.Puppets;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.log.Lineage.Reign;
import com.tidewell.tideq.raft.message.Message.Ancestry;
import com.tidewell.tideq.raft.message.Message.Chunk;
import com.tidewell.tideq.raft.message.Message.Pull;
import com.tidewell.tideq.raft.message.Message.Reject;
import com.tidewell.tideq.raft.recovery.Trust;

/** A donor freezes its snapshot a moment after the pull has come, and may apply entries between. */
class DonorsLineageTest {
  @Story
  void lineageReachesASnapshotThatIsFrozenJustAfterTheTermsFirstEntry(long seed) {
    var puppets = new Puppets(seed);
    puppets.electReal();
    long term = puppets.ledger.replica.status().term();
    puppets.say(3, new Reject(term, 0, -1, 0));

    // So both arrive in one turn, the pull first.
    puppets.nodes.pause(REAL);
    puppets.say(3, new Pull(term, 0, Bytes.EMPTY));
    puppets.acknowledge(2, Trust.TRUSTED, 1);
    puppets.nodes.resume(REAL);
    puppets.simulation.runUntil(() -> !puppets.heard(3, Chunk.class).isEmpty());

    var point = puppets.heard(3, Chunk.class).getFirst().point();
    assertThat(point.term()).isEqualTo(term);
    var told = puppets.heard(3, Ancestry.class).getLast().lineage();
    assertThat(told.upTo(point).reigns()).extracting(Reign::term).containsExactly(0L, term);
  }
}
