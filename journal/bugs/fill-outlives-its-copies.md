# A fill outlived the copies that it rested on

**Fixed.** These faults came with [voting before filling](../voting-before-filling.md), and were never released. Replica N is filling, and A is wiped and rebuilt meanwhile, so only B has the old bodies.

## A second replica voted without them

If N leads, it is A's donor. A snapshot gives up on a body once its donor has denied it three times, since one damaged body must not keep a replica out. N denies everything, so it was enough that B's answers did not reach A for 7 s.
A then voted with gaps, and the bodies were on one voter of three. In `VoteFirstTest`, wiping B next lost 2,075 of 3,000, though no two replicas had been suspect at once.

A replica that lacks a body only since it is filling, or behind, now answers `NOT_YET`. A denial counts only if some replica that should have had the body lacks it too.

| Option | Why not |
|---|---|
| Give up only when every replica has denied it | A dead node could not be replaced while one body is damaged on the other two. |
| A filling replica says that it is busy | Its fill ends only once all have answered, so a dead peer and one damaged body would block that peer's replacement. |
| Any answer from a filling replica voids the round | The same |

`NOT_YET` still counts as "lacks it" for calling a body lost. Otherwise two empty replicas and a filling one would wait for each other.
An accepted loss ends the fill, or a survivor with one peer gone for good would keep the other out for ever.

## The filling replica called them lost

Repair remembers who has lacked the missing bodies, also once that node is silent or busy. A says so while it is empty, is rebuilt from B, and votes. Then B is wiped and says so too, while A is too busy serving B to answer.
N now had both denials. It reported 2,794 bodies as lost on every replica, ended its fill and passed for a full copy, until a later pass reached A. On that word `can-stop` agrees, searches and backups pass a message over, and a topic in time gives it up.

While it fills, a replica now counts only what it heard in its last pass.

## A backup took the shard for drained

A replica that had to lead while it filled counted only the bodies that it had. A backup stores a shard anew once two thirds of what it has stored are gone, and takes no cut meanwhile. The count now includes what is yet to be fetched.

## The recovery then took hours

After a loss was accepted onto a filling replica, with one peer gone, the other peer waited 7 s for each window of bodies that nobody had. On real nodes of 512 MB that came to 0.6 MB a second, and the shard had one voter meanwhile.

| Option | Verdict |
|---|---|
| In any snapshot, ask a long silent replica only once a second | Built first, and too wide. Beside a damaged donor, a peer that was away for seconds let the newcomer vote with all of the donor's gaps. `VoteFirstTest` now shows that. |
| Tell the streams which nodes `--gone` has named | Exact, but the streams know nothing of recoveries. |
| **The first, only for bodies from before an accepted loss** | Chosen. Their sequence numbers say so, and the operator has given those up already. They stay recorded as gaps, so repair fetches them if the node returns. |
