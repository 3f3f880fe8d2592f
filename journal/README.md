# The journal

Why Tideq is as it is: each entry has a problem, the options with their numbers, and what failed. It opens with today's decision.
The rest describes the code of its time, so class names and figures may be old. [The manual](../README.md#where-to-go-next) describes today's.
Where an entry speaks of a reviewer, a reader or a tester, that was a model, and no person.

Start with [The API is Amazon SQS's](the-sqs-api.md), [Two groups a shard, and the seam between them](two-groups-a-shard.md), [One log for all groups, which is also the body store](shared-log-as-body-store.md), [Credit in place of limits and resends](credit.md) and [Rebuilding the data path](rebuilding-the-data-path.md).

[The bugs, as they stand](bugs.md) lists a file for each bug: who found it, its cause, its fix and what that cost.

## The API and retries

- [A node takes the date from most clocks](one-date-for-all-nodes.md)
- [The API is Amazon SQS's](the-sqs-api.md)
- [Matching what AWS was recorded to answer](recorded-sqs-answers.md)
- [Every send has a dedup key](implicit-dedup-keys.md)
- [A late retry destroys nothing](late-retries.md)
- [A retry undoes nothing newer](a-retry-undoes-nothing.md)
- [A retried receive must get its claim back](retried-receives.md)
- [Refusals after a repeat](refusals-after-a-repeat.md)
- [A retry and a tenant's namesake](namesakes.md)
- [Suspended machines](suspended-machines.md)

## Features

- [A transfer notes each message before it sends it](notes-before-sends.md)
- [Topics](topics.md), their [filter policies](filter-policies.md) and their [cost](topic-costs.md)
- [Fair queues](fair-queues.md)
- [Long delays](long-delays.md)
- [Sifting the messages behind a FIFO delay](sifting-behind-delays.md)
- [Finding one message, and removing it by its ID](finding-one-message.md)
- [Import and export](import-and-export.md)
- [Denials and conditions in policies](denials-and-conditions.md)
- [Encryption at rest](encryption-at-rest.md)
- [Widening a queue while it serves](wide-queues.md)
- [Ending the look-ups after a widening](filter-of-former-keys.md)
- [Widening a queue unasked](widening-unasked.md)
- [Widening while there is a reserve](widening-with-a-reserve.md)
- [Tenants watch their own queues](tenants-watch-their-queues.md)
- [A tenant's own keys, and a role that is a key](own-keys-and-roles.md)
- [Usage to bill](usage-to-bill.md)

## The gateway

- [A slot for each call](a-slot-for-each-call.md)
- [Actions in place](actions-in-place.md)
- [The forms of a request](forms-of-a-request.md)
- [HTTP/2 on the client port](http2-on-the-client-port.md)
- [HTTP/2 between the balancer and the nodes](http2-behind-a-balancer.md), overtaken by that
- [A record layer of our own for TLS](own-tls-records.md), which lost
- [The edge, by stage](the-edge-by-stage.md)
- [What is left in the gateway](what-is-left-in-the-gateway.md)
- [What a request costs in the gateway](the-cost-of-a-request.md), overtaken by [Actions in place](actions-in-place.md)

## The queue engine

- [Two groups a shard, and the seam between them](two-groups-a-shard.md)
- [The queue view](queue-view.md)
- [A queue's view in one object](a-queue-in-one-object.md)
- [Operations from pools](pooled-operations.md)
- [Frames for calls and replies](frames-for-calls.md)
- [Claiming only what can be read](claiming-what-can-be-read.md)
- [FIFO groups](fifo-groups.md)
- [The sweeper](sweeper.md)
- [Markers of deleted queues](markers-of-deleted-queues.md)
- [Cold objects on the message path](cold-objects-on-the-message-path.md), overtaken by [A queue's view in one object](a-queue-in-one-object.md)

## Dead letters and redrives

- [Confirming moves](confirming-moves.md)
- [Moving messages between queues](moving-messages.md)
- [One record for a move task](one-record-for-a-move-task.md)
- [A dead-letter queue that is created again](dead-letter-queues-by-name.md)

## The stream and the state store

- [The stream's index: pages against rows](index-pages-against-rows.md)
- [Appends with nothing allocated](flat-stream.md)
- [The dedup table](dedup-table.md)
- [Two ages for a dedup ID](two-ages-for-a-dedup-id.md)
- [Moving and repairing bodies](compaction-and-repair.md)
- [Missing bodies](missing-bodies.md)
- [Cold files](cold-files.md)
- [Reading a draining queue ahead](reading-ahead.md)
- [Voting before filling](voting-before-filling.md)
- [Filling a replica quickly](filling-a-replica.md)
- [What stalls in a deep rebuild](what-stalls-in-a-rebuild.md)
- [Catching up under changing leaders](catching-up-under-changing-leaders.md)
- [A backlog that gathers on a small disk](a-backlog-on-a-small-disk.md)
- [Expired keys kept their room](expired-keys-kept-their-room.md)
- [The bytes beside a body](bytes-beside-a-body.md)
- [A deep backlog, measured](a-deep-backlog.md)
- [State records in pages](state-pages.md)
- [State writes in place](state-writes-in-place.md)
- [Paging retired keys](paging-retired-keys.md)

## Raft

- [Our own Raft core](own-raft-core.md)
- [Time in the log](time-in-the-log.md)
- [An entry is encoded once](entries-encoded-once.md)
- [Applying entries in runs](applying-in-runs.md)
- [Exchanging voters](exchanging-voters.md)
- [The next membership is one pure function](reconciling-members.md)
- [Snapshots are pulled into a spare table](pulled-snapshots.md)

## Storage

- [One log for all groups, which is also the body store](shared-log-as-body-store.md)
- [Torn tail versus damage](torn-tail-versus-damage.md)
- [Checkpoints in rounds](checkpoints-in-rounds.md)
- [A checkpoint's rows in arrays](checkpoint-rows-in-arrays.md)
- [What a sync costs](the-cost-of-a-sync.md)
- [Full disks](full-disks.md)
- [Room for catching up](room-for-catching-up.md)
- [Snapshots on a slow disk](snapshots-on-a-slow-disk.md)
- [A stalled log reader](a-stalled-log-reader.md)
- [Draining a cold backlog beside live traffic](draining-a-cold-backlog.md)

## Catalog, placement and routing

- [Links between queues](links-between-queues.md)
- [Every read of the catalog comes from a local copy](catalog-copies.md)
- [Moving replicas](moving-replicas.md)
- [Balancing by measured load](balancing-by-weight.md)
- [Disks that fill together](disks-that-fill-together.md)
- [Cells](cells.md)
- [Adding shards to a running cluster](added-shards.md)
- [Feeding Lambda handlers](lambda-handlers.md)
- [Leases in `tideq forward`](leases-in-forward.md)
- [Nine nodes in three zones on one machine](nine-nodes-on-one-machine.md)
- [Faults and overload: three runs of each release](stress-old-against-new.md)
- [Finding a shard's leader](finding-the-leader.md)
- [The router holds bytes](calls-in-slots.md)
- [Routing stock SDKs to their queues' leaders](routing-to-leaders.md)

## Lost data and recovery

- [Cuts: backing up a cluster that serves](cuts.md)
- [A cut's last deletes: wait, or undo](a-cuts-last-deletes.md)
- [Showing that a cut is whole](showing-a-cut-whole.md)
- [Restoring a queue to just before its purge](undoing-a-purge.md)
- [Telling purges apart, and which was the last](ordering-purges.md)
- [Linking a backup's chains, and knowing that the old site has stopped](linking-chains.md)
- [Suspect replicas](suspect-replicas.md)
- [A strict roll call](strict-roll-call.md)
- [Proving that a disk is current](proving-a-disk-current.md)
- [Witnesses may refute a disk, and never pass one](witnesses-only-refute.md)
- [Marking every commit](marking-every-commit.md)
- [Data that does not say whose it is](unmarked-data.md)
- [An epoch after every full stop](epochs-after-a-restore.md)
- [Going on after a majority has lost its data](accepting-a-loss.md)
- [Recovering a shard in place](recovering-in-place.md)
- [One voter takes no message](one-voter.md)
- [Moves across an accepted loss](moves-across-losses.md)
- [Any number of moves across a loss](chains-of-moves.md)
- [Missing evidence after a loss](missing-evidence.md)
- [Finishing a salvage that 0.2 left after several losses](finishing-an-old-salvage.md)
- [Breaking the recovery](breaking-the-recovery.md)
- [A shard knows whose queue a subject is](whose-queue-a-subject-is.md)
- [Choosing the catalog's copy by term and index](choosing-the-catalogs-copy.md)
- [Only the shards record orphans](orphans.md)
- [A restore that only adds](restoring-the-catalog.md)

## Failovers and stalls

- [Noticing a failed leader](noticing-a-failed-leader.md)
- [Steering the leads](steering-the-leads.md)
- [Slow networks, and stand-ins for an unfit leader](slow-nodes.md)
- [One owner for leads](one-owner-for-leads.md)
- [Taking leads back](taking-leads-back.md)
- [Whether the cluster is better off with a returning node](better-off-with-it.md)
- [What a survivor's core goes on](what-a-survivor-spends.md)
- [A capacity for each node, and fewer moves](a-capacity-for-each-node.md)
- [A budget for catch-up, and warm code at a first start](a-budget-for-catch-up.md)
- [Catching up under load](catching-up-under-load.md)
- [Two donors for a rebuild](two-donors.md)
- [A zone's return, and rebuilding a node](a-zones-return.md)
- [Kills and returns under load](kills-and-returns.md)
- [Warming a returning node up](warming-up.md)
- [Stopping a node without failing a call](stopping-a-node.md)
- [A hung node behind a load balancer](a-hung-node-behind-a-load-balancer.md)
- [Health checks in a storm of handshakes](health-checks-in-a-storm.md)
- [Timing faults](timing-faults.md)
- [Where a stall goes](where-a-stall-goes.md), overtaken by [Timing faults](timing-faults.md)

## Overload and budgets

- [Work whose cost a tenant chooses](bounded-work.md)
- [Admission by turns: permits at each loop](admission-by-turns.md)
- [Permits on a thread that is kept from running](permits-on-stolen-cores.md)
- [One admission: slots, steered by the time in service](one-admission.md), overtaken by [Admission by turns](admission-by-turns.md)
- [Admission by the length of a turn, in place of pacing](admission.md), overtaken by [One admission](one-admission.md)
- [A bounded share for handshakes](handshakes.md), [off the loops, again](handshakes-off-the-loops.md), [turning back a surge](turning-back-a-surge.md), and [hiccups](hiccups-and-handshakes.md)
- [Credit in place of limits and resends](credit.md)
- [When one part is slow](one-slow-part.md)
- [Quotas and keys without a shared counter](quotas-across-nodes.md)
- [CloudWatch from the queues' histories](cloudwatch.md)
- [Who is paged, and each remedy followed](following-the-remedies.md)
- [A grace period that no clock can shorten](grace-period.md)
- [Dividing the heap](dividing-the-heap.md)
- [A budget for views](a-budget-for-views.md)
- [The catalog's budget](the-catalogs-budget.md)
- [Memory for answers](memory-for-answers.md)
- [Sharing the open files](sharing-open-files.md)
- [A node in 256 MB](a-node-in-256-mb.md)
- [Sharing a saturated cluster](fair-sharing.md), overtaken by [Credit in place of limits and resends](credit.md)

## Threads, links and the JVM

- [Threads that follow load](threads-that-follow-load.md)
- [Threads with one job, and turns from the latency that is left](threads-with-one-job.md)
- [Slack for pauses, and long turns for slow calls](slack-for-pauses.md)
- [A steady cost](a-steady-cost.md)
- [Working a batch at a stage gained nothing](batches-at-a-stage.md)
- [Why the middle layers are slow](why-the-middle-is-slow.md)
- [The limit on six cores](the-limit-on-six-cores.md)
- [Staging the turn](staging-the-turn.md)
- [Catch-up and cleanup as background work](background-work.md)
- [Who gets the core](who-gets-the-core.md)
- [The garbage collector](garbage-collector.md)
- [What is left in the tail](what-is-left-in-the-tail.md)
- [Room for a hot shard](room-for-a-hot-shard.md)
- [Packets between nodes](packets-between-nodes.md), overtaken by [Threads that follow load](threads-that-follow-load.md)
- [One busy queue](one-busy-queue.md), overtaken by [Threads that follow load](threads-that-follow-load.md)
- [What an idle node spends its time on](idle-wake-ups.md), overtaken by [Threads that follow load](threads-that-follow-load.md)
- [How a loop waits: pacing, io_uring and the log's writes](turns-sockets-and-syncs.md), overtaken by [Staging the turn](staging-the-turn.md)

## Security and operations

- [Each form names its version](a-third-version.md)
- [What a restore shares](what-a-restore-shares.md)
- [Testing every action against every guard](testing-every-guard.md)
- [Hosts that differ from ours](real-hosts.md)
- [Containers, and a node for tests](containers.md)
- [Securing the two ports](securing-links.md)
- [Reading settings files](reading-settings.md)
- [Rotating the cluster's own credentials](rotating-credentials.md)
- [Shutting out keys and nodes](shutting-out.md)
- [Rolling upgrades: a version that spreads by greeting](rolling-upgrades.md)
- [Old data is migrated on command, to no version at all](migrating-old-data.md)
- [Metrics that cost the data path nothing](metrics-without-cost.md)
- [A console without sessions](a-console-without-sessions.md)
- [Whose address is audited](whose-address-is-audited.md)
- [Remedies that work as written](remedies-that-work.md)
- [Following the manual](following-the-manual.md)
- [The manual against itself, and against the requirements](the-manual-against-itself.md)
- [A shorter manual](a-shorter-manual.md)
- [Saying what is so, on call and in the console](saying-what-is-so.md)

## The code

- [Clearing the common path: one gate, named states, and what a lease may see](clearing-the-common-path.md)
- [One row for an action, and one verdict on doubt](declaring-actions.md)
- [Packages that show the parts](packages.md)

## Testing

- [Checks of the fixes for 0.4.0, and their cost](checks-of-the-fixes-for-0.4.0.md)
- [Tests that passed by their seed](tests-that-passed-by-their-seed.md)
- [Checking histories by bounds, not by search](checking-histories-by-bounds.md)
- [Holding every promise to a recorded run](widening-the-recorded-workload.md)
- [What the simulator found](what-the-simulator-found.md)
- [Why 100,000 clean seeds missed them](why-clean-seeds-missed-them.md)
- [A check on busy cores](a-check-on-busy-cores.md)
- [Toward 100,000 seeds](toward-100000-seeds.md)
- [The fault scenarios at full size](scenarios-at-full-size.md)
- [Replaying other systems' failures](failures-of-other-systems.md)
- [A bound on stalls in the simulator](bounding-stalls.md)
- [Past stalls, as cases that outlive their rules](stalls-as-cases.md)
- [One model for all features of a queue](one-model-of-queues.md)
- [Gateways in the simulator](gateways-in-the-simulator.md)
- [Planted bugs](planted-bugs.md)
- [The last independent check](the-last-independent-check.md)
- [The last checks of 0.3.0](the-last-checks-of-0.3.0.md)
- [The checks of the fixes after 0.3.0](checks-of-the-fixes-after-0.3.0.md)
- [The independent check of 0.4.0](the-independent-check-of-0.4.0.md)
- [The last checks of 0.4.0](the-last-checks-of-0.4.0.md)
- [Tests that were changed after they failed](tests-changed-after-failing.md)
- [Reading the new data path for faults](reading-for-faults.md)
- [The time of the test suite](the-time-of-the-test-suite.md)

## Measuring

- [What the first fixes of 0.4.1 cost the main job](what-the-fixes-of-0.4.1-cost.md)
- [The figures of 0.4.0](figures-of-0.4.0.md)
- [Three kinds of client for the stall benchmarks](three-kinds-of-client.md)
- [The new admission, leads and HTTP/2, timed together](first-timing-of-the-new-controls.md)
- [The admission by turns and the quieter leads, timed together](second-timing-of-the-new-controls.md)
- [The saturated rate, and the later spill](the-saturated-rate.md)
- [Why a kill behind the balancer became slower](a-kill-behind-the-balancer.md)
- [What the fixes after 0.3.0 cost](what-the-fixes-after-0.3.0-cost.md)
- [Counting a large backlog across trades](counting-across-trades.md)
- [What recovery in place, the version gate and encryption cost the main job](what-0.3.0-costs.md)
- [Rebuilding the data path](rebuilding-the-data-path.md)
- [The peak on 27 nodes](the-peak-on-27-nodes.md)
- [Where the other half goes, on 27 machines](where-the-other-half-goes.md)
- [Where the time goes, on 27 machines](where-the-time-goes.md)
- [Two billion messages on 27 machines](two-billion-on-27-machines.md)
- [A thousand nodes](a-thousand-nodes.md), and [their status](a-status-of-a-thousand.md)
- [Reading a diverged replica with one command](salvage.md)
- [The brief's numbers, on 27 machines](the-brief-on-27-machines.md)
- [The tail, on 27 machines](the-tail-on-27-machines.md)
- [The figures of 0.3.0, and of early builds of 0.4.0](figures-of-0.3.0.md)
- [The runs of 0.3.0's features](feature-runs-of-0.3.0.md)
- [The load generator](load-generator.md)
- [Tideq 0.3.0 beside other queues](peers-in-0.3.0.md)
- [Tuning the peers](tuning-the-peers.md)
- [What bounds the main job](what-bounds-the-main-job.md), overtaken by [Rebuilding the data path](rebuilding-the-data-path.md)

## Records of earlier builds

- [The figures of 0.2.0](figures-of-0.2.0.md)
- [What the fixes of 0.2.0 cost the main job](what-the-fixes-cost.md)
- [The baseline](baseline.md)
- [The main job in 0.1.0](main-job-in-0.1.0.md)
- [Tideq 0.1.0 beside other queues](peers-in-0.1.0.md)
- [What features cost in 0.1.0](feature-costs-in-0.1.0.md)
- [0.1.0 at the limits](limits-in-0.1.0.md)
- [0.1.0 on separate machines](cluster-figures-of-0.1.0.md)
- [What separate machines showed](separate-machines.md)
- [Fault runs of earlier builds](fault-runs-of-earlier-builds.md)
