# A wide queue's retried receive got other messages

**Fixed** for the one cause that we found.

**Found by** an independent check of recorded calls, which excused six such retries since the manual allowed them. The lost attempt's messages stayed hidden for their timeout.

**Wrong guess.** That a retry does not ask all parts before it claims. It does.

**Cause.** A part answered that question from memory, with no barrier. A leader that had been deposed in a pause or a cut said "no claim", though its successor had made one.
We found that by reading and showed it in simulation. The six recorded cases were not traced to it.

**Fix.** `LookUps.findClaim` has a quorum confirm its answer.

**Cost.** One barrier at each part, for each retry on a wide queue, and for every receive there by the SDKs for .NET, Ruby and PHP.

**What is left.** A repeat that is not numbered skips a part that is down, or no receive of those SDKs would be served meanwhile. A tenant past its share of memory has no replays.

**Test.** `FindClaimTest` failed before.
