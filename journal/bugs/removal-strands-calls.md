# Removing a running node strands the calls that it has under way

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** 12 of 12 sends and long polls on a drained node hung, and got 503.

**Cause.** Its peers stop hearing it as the removal commits, and only then does it begin to finish its calls. A balancer does not spare a drained node.

**A fix to try.** Have `RemoveNode` first tell a live node to end its service.

**Test.** `MembershipTest.aPollOutlastsTheRemovalOfItsNode`, expected to fail.
