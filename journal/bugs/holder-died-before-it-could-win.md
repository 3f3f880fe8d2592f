# A leader's last entry was lost though a follower had told it of that

**Fixed.**

**Found by** the project's own simulation, in seed 3000821. A leader committed with one follower and was killed, and a bit flipped in its last batch. It started, and heard of the follower's longer log.
That follower was killed 300 ms later, and the other two elected a leader without the entry.

**Cause.** A flipped last batch looks like a torn one, so the former leader cannot refuse for good to go on. [The roll call](vote-before-the-witness.md) only held it back while the holder's link was up.
The holder could not win in that time, since the roll call was waiting for the third node.

**Fix.** A former leader says where its log ends, and a holder sends it the rest of that term at once. Those are its own entries, so its log becomes what it was.
A holder that dies before that arrives was as good as down, which the fault model excludes.

**Wrong guess.** To remember the holder's commit index. Our test of that passed unfixed: a message that tells of a commit also tells of the leader's sync, and the witness then catches the loss.

**Test.** `RollCallTest.leaderThatLostItsLastSyncTakesItBackBeforeItsHolderIsGone`, which failed on every seed before.

**Cost.** A new peer message, of up to one flight of entries.
