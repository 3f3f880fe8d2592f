# `salvage` called a copy whole, and had left messages out

**Fixed.**

**Found by** a tester (a model), on 0.4.0, in two ways. Each exited with 0, and by then the manual has had the diverged node wiped.

- One flipped bit after the copy's last checkpoint, or a log that was cut short, gave 500 of 1,000 messages.
- Messages whose retention ended while the copy was opened and read were left out: 443 of 560.

**Cause.** `salvage` runs the copy as an ordinary node, and compared its files only with that node's counts. The node cut its log at the damage, and enforced retention. For the same reason it obeyed the seal of a site that had been restored elsewhere, and exited.

**Fix.** What `inspect` finds wrong with the copy is now a problem of the salvage, which is then incomplete. And its nodes are told that they are scratch copies: nothing expires there, and no seal stops them.

Raising each queue's retention by a call was turned down. It comes too late for messages near their end, and 14 days cannot be raised.

**Tests.** `SalvageTest.aCopyWhoseLogIsCutShortIsNotCalledWhole` and `noMessageExpiresWhileItsCopyIsRead`. The seal has only the tester's script.

**Left.** Messages behind the damage may be sound in the file, but are not read. Another node's copy has them.

**Cost.** None to a serving node.
