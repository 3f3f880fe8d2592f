# Denials and suspension did not bind the calls on a subscription

**Fixed.**

**Found by** an independent test of access rules, as a lead.

**How it showed.** A partner changed and ended its subscription while the topic denied `sns:*`, and while the topic's owner was suspended.

**Cause.** The two parties need no grant, so that a partner can leave after its grant is withdrawn. The code skipped `QueueAccess` wholly for that.

**Fix.** `QueueAccess.checkParty` waives only the grant, and every call finds its subscription through it.

**Test.** `SharedTopicsTest.suspensionAndDenialBindTheCallsOnASubscription`.

**Cost.** At first a partner that was denied [could not leave](subscriber-could-not-leave.md).
