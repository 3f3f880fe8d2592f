# The bugs, as they stand

Each has a file that opens with its state. Look for new bugs elsewhere, or in what these fixes touch. [Leads](leads.md) are suspicions that nobody has followed.

## Open, or fixed only in part

Each that a user can meet has a line in the [known issues](../README.md#known-issues), as have some of the limits below. The harness's blind spots and the failures that were never explained have none, since no test shows them.

- [Valid tokens were refused, and an issuer's withdrawn keys stayed trusted](bugs/issuers-keys-were-all-or-nothing.md), which is left for a restart while the issuer is down
- [A key that had been used showed "never"](bugs/used-key-showed-never.md), which is left for a killed node
- [After a jump of one node's clock, a retried deletion took the next queue](bugs/jumped-clock-forgot-a-deletion.md)
- [A listing told of a change that was not yet in force](bugs/listing-rested-on-a-pending-change.md)
- [A deletion that got 503 closed a queue for its topic's whole outage](bugs/failed-deletion-closed-a-subscriber.md)
- [A replica silently gave up committed entries that its leader lacked](bugs/committed-entries-dropped-silently.md)
- [After a loss, a retried send was in its queue and in the dead-letter queue](bugs/retried-send-in-both-queues.md)
- [A stored message decrypted in another tenant's queue](bugs/payload-opened-for-another-tenant.md)
- [A purge needs the shard of its name's former queue](bugs/purge-needs-the-former-shard.md)
- [Before finalizing, an outage still dropped new sends](bugs/outage-before-finalizing.md)
- [A repeat was refused before its trace was looked for](bugs/refused-before-its-trace-was-sought.md)
- [A retried receive on a smaller node gets only some of its messages](bugs/replay-on-a-smaller-node.md)
- [Calls for a shard that had just died filled a node's memory](bugs/dead-shard-filled-memory.md)
- [A deletion that got 503 took sends of 45 s later](bugs/cut-off-deletion.md)
- [After `accept-loss`, 100,000 lost chains of moves kept clients waiting for over 30 s](bugs/long-recall.md)
- [An accepted loss took messages that had moved before the upgrade was finalized](bugs/former-moves-were-lost.md), which is left for bodies that were freed, and moves that their source lost
- [After a loss, a topic's copy that had moved on was in both queues](bugs/moved-copy-was-sent-again.md), which is left for copies from before version 8
- [Long walks in the queue engine, and two leads apart](bugs/long-walks.md), of which reading a dead letter by its ID is open
- [`nodes drain` and `nodes remove` take a diverged node for empty](bugs/diverged-node-is-removed-as-empty.md)
- [A delayed message is delivered at once after `salvage` and `import`](bugs/salvage-ends-delays.md)
- [A node that lacks a master key refuses calls for good, and raises no alert](bugs/keyless-node-refuses-for-good.md)
- [While the catalog is down, a tenant that has emptied its queues still gets `OverLimit`](bugs/full-mark-outlasts-the-catalog.md)
- [A tenant with a reused account ID inherits the former one's throttle and counters](bugs/heir-inherits-a-throttle.md)
- [An old queue that is widened onto an unused shard is not billed for its first messages there](bugs/new-part-is-not-billed.md)
- [CloudWatch's `Minimum` and `Average` of old minutes are their `Maximum`](bugs/merged-minutes-keep-only-the-highest.md)
- [A change of leader loses up to a minute of CloudWatch's counts](bugs/leader-takes-its-minute-along.md)
- [An unexpected exception in one read stops its shard's leader, and then the next](bugs/one-throw-stops-two-nodes.md)
- [A large `GetMetricData` on a wide queue can fail, and get other tenants' sends refused](bugs/wide-metrics-crowd-out-sends.md)
- [Removing a running node strands the calls that it has under way](bugs/removal-strands-calls.md)
- [A change of visibility that meets its message's move to a dead-letter queue gets 503](bugs/first-attempt-meets-a-move.md)
- [Large calls can get several times a tenant's quota of bytes](bugs/large-calls-pass-the-byte-quota.md)
- [One cut link between nodes can double a tenant's quotas](bugs/cut-link-doubles-quotas.md)
- [As a flood starts, each node lets a whole quota through](bugs/flood-starts-with-every-nodes-quota.md)
- [Every node allows a tenant one connection, whatever its quota](bugs/one-connection-on-every-node.md)
- [A node's death just after `shard add` can leave the new shard with no leader](bugs/added-shard-doubts-an-old-reboot.md)
- [The console hides a failing backup, and misreports a rebuild](bugs/console-misses-a-failing-backup.md)
- [An import sent nothing, after a trial on a rehearsal's copy](bugs/import-skipped-after-a-rehearsal.md), which is left for a restore at the same addresses
- [The console makes a second key](bugs/console-made-a-second-key.md)
- [Comparing founders shut out nodes of the same cluster](bugs/founders-compared-too-strictly.md)
- [What the harness and the simulator left out](bugs/harness-blind-spots.md)
- [`metrics-token` waits in silence for hung nodes](bugs/metrics-token-waits.md)
- [A mass expiry behind a long delay holds up its queue](bugs/mass-expiry-behind-a-long-delay.md)
- [A large tenant was held below what its node could serve](bugs/large-tenant-was-held-back.md)
- [Markers of deleted queues stay for ever](bugs/markers-stay.md)
- [After one step of all clocks, every restart of a node failed calls on the others](bugs/restarts-after-a-clock-step.md)
- [A late receive claimed for nobody after a failover](bugs/retries-forgotten-at-a-failover.md)
- [Five failures of earlier builds that were never explained](bugs/stalls-of-earlier-builds.md)
- [A FIFO message whose delay had ended waited behind the newer backlog](bugs/ended-delay-waited-for-the-backlog.md)
- [A FIFO move task took memory for every group that it passed](bugs/fifo-task-spent-the-memory.md)
- [Stalls on starved machines, and when a zone returns](bugs/starved-machines.md)
- [A slow node goes on leading beside late peers, or if only its clients' links are slow](bugs/slow-node-leads-on.md)
- [Shards that an earlier release had closed for missing volumes stayed closed](bugs/volumes-of-an-old-release.md)
- [A node that was suspended just after its start failed a call on another](bugs/suspended-just-after-its-start.md), which was seed 4000088
- [A cut had a purge, and lacked the send before it](bugs/cut-has-a-purge-without-its-send.md)
- [A former place never heard that the backup had moved](bugs/former-place-never-told.md)
- [The loss of the newest manifests went unnoticed](bugs/newest-cuts-lost-unnoticed.md)
- [`--before-purge` omitted messages that were moving](bugs/purge-restore-omits-moving-letters.md)
- [Of two purges at once, only one's share came back](bugs/held-up-purge-is-not-joined.md)
- [An election held up every cut until a shard's rows were stored again](bugs/election-delays-cuts.md)
- [A jump of most clocks expired the earlier cuts](bugs/jumped-clocks-expire-cuts.md)
- [One refused object began a shard's upload anew](bugs/failed-upload-starts-over.md)
- [Expiry fell behind a busy cluster](bugs/expiry-falls-behind.md)
- [Beside a slow upload, stored cuts ended no purge's note](bugs/slow-upload-keeps-purge-notes.md)
- [A queue that was purged often never freed its disk](bugs/frequent-purges-keep-their-disk.md)
- [A directory that hung kept the backup from a sound store](bugs/hung-store-blocks-the-next.md)
- [Three seconds without the store ended `restore-queue`](bugs/store-outage-ends-queue-restore.md)
- [S3's 409 ended a restore](bugs/conflict-ends-a-restore.md)
- [A bucket with Object Lock refused every upload](bugs/locked-bucket-refuses-uploads.md)
- [A versioned bucket kept purged messages for good](bugs/versioned-bucket-keeps-everything.md)
- [A store with a private authority could not be used](bugs/store-with-a-private-authority.md)
- [The store's client misread the environment](bugs/stores-client-misreads-variables.md)
- [After a widening, a receive that followed its own retry could claim a job](bugs/late-receive-with-no-witness.md)
- [Short backlogs kept replicas moving between half-empty disks](bugs/relief-follows-waves.md)
- At full size on nine cores, [`random` failed calls and `cleanup-race` missed its goal](checks-of-the-fixes-after-0.3.0.md#fault-scenarios), with the seeds given there.

## Limits

Each has two histories that no node can tell apart, and [the manual](../docs/guarantees.md#where-the-promises-end) has its remedy.

- [A source whose shard is down held up a move task that returns messages to several](bugs/dead-source-holds-up-a-task.md)
- [A healthy queue could not be described while its topic's shard was down](bugs/stuck-delay-hid-a-queue.md)
- [A queue that was widened unasked needs all its shards](bugs/widened-queue-needs-all-shards.md)
- [Replicas that were named as gone served their old state](bugs/gone-replicas-served.md)
- [The AWS CLI retried a purge just as its lock-out ended](bugs/lock-out-ended-as-the-cli-retried.md)
- [A witness that has missed 128 elections drops what only it holds](bugs/witness-missed-128-elections.md)
- [A mark outlasted a spell on the last release](bugs/mark-outlasted-going-back.md)
- [Sequence numbers can fall after a cold restore](bugs/numbers-after-a-restore.md)
- [A machine that is restored with its memory can lose sends](bugs/restored-with-memory.md)
- [With a `ReceiveRequestAttemptId`, a late first attempt claimed for nobody](bugs/named-receive-has-no-order.md)
- [An export's file that is removed takes its messages with it](bugs/export-file-removed.md)
- [A receive was empty while a message waited](bugs/empty-while-a-message-waited.md)
- [Nodes that are cut off accept a revoked key](bugs/cut-off-nodes-accept-a-revoked-key.md)
- [A request that was held for over five minutes was taken for a new call](bugs/held-past-its-key.md), which is left for sends
- [A copy of a cluster talked to the original](bugs/copy-reaches-original.md), which is left for a node at its stopped original's address
- [Three retries that no node can recognise](bugs/retries-that-no-header-tells.md)
- [A FIFO queue does not apply its dedup window to a topic's copies](bugs/copy-passes-the-queues-dedup.md), which is a choice between two promises
- [With no ID, a slow client's change gets 503 after a faster client made the same one](bugs/slow-clock-change-refused.md)
- [After a loss, two first attempts can double a job](missing-evidence.md#two-doubles-that-stay)
- [A node that had woken refused new heartbeats as late](bugs/new-change-refused-after-pause.md)

## Fixed

- [Queues that were created together filled a few disks](disks-that-fill-together.md)
- [A slow node's ejection ended at once, and barred the next](bugs/ejection-revoked-at-once.md)
- [An issuer whose answer trickled hung its tokens](bugs/trickling-issuer-hung-tokens.md)
- [Roles' sessions filled a small node's heap](bugs/sessions-filled-the-heap.md)
- [A stopping node left nearly every lead to one peer](bugs/stopping-node-piled-its-leads.md)
- [`salvage` called a copy whole, and had left messages out](bugs/salvage-called-a-part-whole.md)
- [In an outage CloudWatch answered 200 with no values](bugs/outage-read-as-an-empty-queue.md)
- [Usage was kept for 44 days and some hours](bugs/usage-was-kept-a-day-short.md)
- [A queue's alerts cleared whenever its lead moved](bugs/queue-alerts-cleared-as-a-lead-moved.md)
- [The remedy for a lost host failed on a cluster with zones](bugs/remedy-lacked-the-zone.md)
- [One throttled receive ended a Celery worker](bugs/throttled-receive-ended-celery.md)
- [A queue's later change hid that a new subscription did not lead to it](bugs/later-change-hid-a-stale-link.md)
- [A purge that had got 503 took sends of two minutes later](bugs/refused-purge-outlasted-a-pause.md)
- [The remedy for a leaked key left the keys that its thief had made](bugs/remedy-for-a-leak-left-made-keys.md)
- [Release 0.4.0's `key revoke` ended keys through an upgraded node, and said that they stay](bugs/old-command-ended-made-keys.md)
- [`key revoke` succeeded, and left a thief who had replaced his key ten times](bugs/revocation-said-done-beside-a-thief.md)
- [An issuer's withdrawn key got sessions while its keys were being fetched](bugs/withdrawn-key-passed-during-a-fetch.md)
- [A leaked key outlived its rotation where one clock was wrong](bugs/rotated-key-outlived-a-clock.md)
- [A tenant was billed for the last one with its account ID](bugs/heir-was-billed.md)
- [One wrong clock billed hours that had not passed](bugs/wrong-clock-billed-the-future.md)
- [An outage used up a removal's grace period](bugs/outage-used-up-grace.md)
- [A resumed tenant got 403, and a deleted key still worked](bugs/nodes-answered-by-a-lagging-copy.md)
- [A state store went on while its stream had yet to diverge](bugs/state-went-on-without-its-twin.md)
- [Witnesses passed an old disk whose last writes they had not heard of](bugs/witnesses-passed-an-old-disk.md)
- [The manual's HTTP/2 advice failed stored sends with older JavaScript SDKs](bugs/older-javascript-dropped-calls.md)
- [Behind HAProxy, one odd request cut other tenants' calls](bugs/odd-request-cut-a-shared-connection.md)
- [The balancer refused a stored send with a 408](bugs/balancer-refused-a-stored-send.md)
- [A repack dropped a live message, and `verify` called the cuts whole](bugs/repack-dropped-the-last-send.md)
- [A cut had a job's delete, and lacked the send before it](bugs/cut-lost-a-relayed-job.md)
- [One message under a removed master key stopped `restore-queue`](bugs/lost-key-stopped-a-queues-restore.md)
- [`restore-queue` passed over a body that the cut had](bugs/repaired-body-was-passed-over.md)
- [On one node, one flipped bit stopped every cut](bugs/one-flip-stopped-a-lone-backup.md)
- [An interrupted restore, run again, never served](bugs/interrupted-restore-never-served.md)
- [While the backup's store was down, changed keys filled the heap](bugs/changed-keys-filled-the-heap.md)
- [A node with a wrong clock gave a final 403 to the retry of a stored send](bugs/wrong-clock-refused-a-retry.md)
- [One slow clock and a rolling restart gave resends 503 until their ID expired](bugs/slow-clock-ended-the-count.md)
- [After a short cut a node judged by two clocks of four](bugs/short-cut-hid-peers-clocks.md)
- [One CloudWatch call stopped a node](bugs/cbor-grew-before-it-was-checked.md)
- [`tideq forward` ran a job twice beside a hung node](bugs/forward-waited-for-a-hung-node.md)
- [A quota starved deletes, so finished jobs ran again](bugs/quota-starved-deletes.md)
- [`tideq forward` stopped renewing a long job](bugs/forward-stopped-renewing.md)
- [One dead part of a queue stopped `tideq forward`](bugs/forward-stopped-beside-a-dead-part.md)
- [`tideq forward` posted jobs that were purged](bugs/forward-posted-purged-jobs.md)
- [`tideq forward` brought failed jobs back too early](bugs/forward-retried-too-early.md)
- [`tideq forward` posted events over Lambda's size](bugs/forward-event-too-large.md)
- [Sound files that could not be opened counted as lost, and were given up](bugs/unopenable-files-counted-as-lost.md)
- [A quick restart counted as a long stop if the node had met no peer](bugs/quick-restart-counted-as-a-long-stop.md)
- [One damaged body kept a topic's later messages out of a salvage](bugs/salvage-stopped-at-a-damaged-publish.md), in part
- [A topic gave up a lost message after a minute](bugs/topic-gave-up-by-a-timer.md)
- [One file that could not be opened stopped its node at every start](bugs/unopenable-file-stopped-its-node.md)
- [`can-stop` let the last good copy go beside missing files](bugs/missing-files-passed-for-a-copy.md)
- [A rebuilt replica skipped live bodies on the word of a diverged node](bugs/diverged-node-withheld-bodies.md)
- [A drained leader left its stream before its state, and a send waited](bugs/drained-leader-left-its-stream-first.md)
- [A node stopped while it noted keys' last uses](bugs/view-changed-while-it-was-copied.md)
- [CloudWatch counted sends that were never made](bugs/wide-counts-were-scaled.md)
- [A restored site went on with a tenant's removal](bugs/restored-site-destroyed-a-tenant.md)
- [Turning back a surge of dials made an SDK's calls fail for good](bugs/surge-spent-the-retry-quota.md)
- [At the limit of connections, one that was leaving was cut in its call](bugs/leaver-cut-in-a-call.md)
- [At the limit of connections, one that was leaving was cut in a short call](bugs/leaver-cut-in-a-call.md)
- [A tenant read the backup of the one whose account ID it had taken](bugs/heir-read-the-backup.md)
- [A restore took an earlier purge for the last](bugs/earlier-purge-taken-for-the-last.md)
- [An added shard was moved before it was founded, and never had a leader](bugs/added-shard-was-moved-unfounded.md)
- [A bad sector stopped every start, and a failed sync was forgotten](bugs/failed-reads-and-syncs.md)
- [Beside a slow link, a repeated receive claimed a second job for nobody](bugs/slow-part-split-a-repeat.md)
- [A rehearsal left its threads for handshakes behind](bugs/handshake-helpers-never-ended.md)
- [One slow follower held its shards to four fifths of its own pace](bugs/slow-follower-set-the-pace.md)
- [While one node was ejected, no other could be](bugs/one-slow-node-kept-the-next-in.md)
- [On nearly full disks a deep replica never caught up](bugs/short-disks-never-caught-up.md)
- [A replica that answered late was never offered its snapshot](bugs/late-answer-got-no-snapshot.md)
- [On full disks, purging the largest queues freed nothing](bugs/purge-freed-nothing.md)
- [`status` called a sound disk damaged](bugs/freed-log-called-damage.md)
- [One full disk widened a small queue for good](bugs/one-full-disk-widened-a-queue.md)
- [After a loss, a replaced tail ran a job twice, or swallowed a send](bugs/replaced-tail-met-the-newer-store.md)
- [A device with no room stalls its node](bugs/device-with-no-room.md)
- [After a loss of the state store alone, an added shard was not asked for its moves](bugs/state-loss-missed-an-added-shard.md)
- [Handshakes lost their limit on a saturated node](bugs/handshakes-lost-their-limit.md)
- [One bad object made a restore take an older chain](bugs/damaged-beginning-hid-a-chain.md)
- [A rehearsal led to the live site, and could back up in its place](bugs/rehearsal-reached-the-live-site.md)
- [A restore said that the old site stops, and it served on](bugs/restore-left-the-old-site-serving.md)
- [A second restore revived revoked keys and suspended tenants](bugs/second-restore-revived-keys.md)
- [`--before-purge` gave an earlier purge, or part of one](bugs/purge-search-trusted-clocks-and-silence.md)
- [A restore took a finished directory for an interrupted one](bugs/restore-took-a-used-directory.md)
- [Giving the backup new keys deleted its older cuts](bugs/second-start-expired-cuts.md)
- [A restore sealed the old site though `master-keys` was out of date](bugs/restore-with-stale-master-keys.md)
- [A cold copy stored its cuts in the original's backup](bugs/copy-wrote-to-the-originals-backup.md)
- [Cuts held shards that a cold copy had undone](bugs/cuts-held-undone-shards.md)
- [The admin key opened every backup, for good](bugs/admin-key-opened-backups.md)
- [A round of copies took the reserve of a full device](bugs/round-of-copies-took-the-reserve.md)
- [Rotating a role's key made a lasting key, and ended the role](bugs/rotated-role.md)
- [A mistyped handler's URL failed every message](bugs/forward-to-no-port.md)
- [Two checks passed over damage in cold files](bugs/cold-damage-went-unseen.md)
- [A fill outlived the copies that it rested on](bugs/fill-outlives-its-copies.md)
- [A shard's leads kept returning to a node whose entries did not leave](bugs/leads-returned-to-a-stuck-node.md)
- [A deposed leader spoke in its successor's term](bugs/deposed-leader-spoke-in-the-next-term.md)
- [Witnesses that joins had replaced still vouched for an old disk](bugs/replaced-witnesses-vouched.md)
- [After a loss, a receipt waited for a move that nobody could make](bugs/receipt-waited-for-a-lost-move.md)
- [A replaced witness made two sound nodes diverge when it woke](bugs/replaced-witness-diverged-the-sound.md)
- [Amid an upgrade, commands were answered by the last release](bugs/commands-reached-the-last-release.md)
- [Shards shared a small follower's room, and none got level](bugs/catch-ups-shared-a-small-disk.md)
- [The remedy for a diverged replica dropped its catalog, and could not export every queue](bugs/remedy-for-divergence.md)
- [The catalog's loss could be accepted without a node that nobody remembered](bugs/node-that-nobody-remembers.md)
- [After a loss, a resend doubled a message that had moved](bugs/resend-after-a-loss.md)
- [A short sleep of all machines passed for jitter, and dropped a send](bugs/short-sleep-passed-for-jitter.md)
- [Clocks that were set back beside a restart of all nodes made a dedup ID look younger](bugs/clocks-set-back-beside-a-restart.md)
- [A leader that slept while its peers restarted misjudged the age of dedup IDs](bugs/sleeper-trusted-its-count.md)
- [After a loss, expired dedup IDs are live again and drop new sends](bugs/loss-revives-dedup-ids.md)
- [A send that reused a dedup ID just after five minutes was dropped](bugs/dedup-id-outlasted-its-window.md)
- [A survivor's old disk made its rebuilt peers doubt their own](bugs/old-survivor-doubts-its-peers.md)
- [An import refused its file after an editor had saved it](bugs/import-refused-saved-file.md)
- [A paused witness dropped the last copy, or stopped nodes, when it woke](bugs/paused-witness.md)
- [A message that nobody had got became a dead letter](bugs/unseen-message-dead-lettered.md)
- [A receive that cannot decrypt voids the last worker's receipt](bugs/failed-receive-voided-a-receipt.md)
- [An unreadable message failed receives that had others to show](bugs/unreadable-message-failed-its-neighbours.md)
- [Many long delays among gone messages count as old](bugs/long-delays-among-gone-messages.md)
- [A misspelt member gave a key every right](bugs/misspelt-member.md)
- [A retried `CreateKey` got a key of a later tenant](bugs/retried-key-of-a-later-tenant.md)
- [A partner's repeat was refused though it had taken effect](bugs/partners-repeat-was-refused.md), which is left as a limit where a policy has changed
- [Every retry of a tenant's creation got 503](bugs/retried-tenant-creation-gets-503.md)
- [A restore went back to the first master key](bugs/restore-forgot-the-master-key.md)
- [boto3 did not retry a throttled publish](bugs/throttled-publish.md)
- [An empty `Tag=` hid the tags](bugs/empty-tag-field.md)
- [A shard moved back onto its diverged replica, and the move never ended](bugs/move-onto-a-diverged-replica.md)
- [The steps for a cold copy failed if hosts had been replaced since](bugs/cold-copy-after-replaced-hosts.md)
- [`join` added a node that lacked the master keys](bugs/join-without-master-keys.md)
- [The manual had a lone node wait for `can-stop` for ever](bugs/can-stop-on-one-node.md)
- [A refused receipt changed its message's revision](bugs/refused-receipt-changed-the-revision.md)
- [With slow disks, a purge got its 503 after 13 s](bugs/each-step-waited-anew.md)
- [The SDKs for Java could not tag a queue through the Query protocol](bugs/java-could-not-tag.md)
- [A new node took the founding key while its copy of the catalog arrived](bugs/first-page-passed-for-a-copy.md)
- [A node with a harmless old disk was said to have diverged](bugs/sound-old-disk-diverged.md)
- [Once all founders were replaced, a new node died at its start](bugs/new-node-knew-no-member.md)
- [Audit lines hid a topic's grants, and did not tell a restore from its rehearsal](bugs/audit-lines-hid-grants.md)
- [The retry of a redrive by ID was refused after its destination was created again](bugs/retried-redrive-met-a-new-destination.md)
- [Messages set out for a dead-letter queue that had long been deleted](bugs/deleted-dead-letter-queue-took-moves.md)
- [A queue whose deletion the catalog had lost missed its publishes](bugs/lost-deletion-dropped-publishes.md)
- [A queue with a closed part kept other revived queues from being reopened](bugs/closed-part-held-up-revived-queues.md)
- [A follower's catch-up took its last bytes, and `accept-loss` then got 503](bugs/catch-up-filled-the-disk.md)
- [Amid a change of a queue's policy, two nodes judged a publish differently](bugs/two-nodes-two-policies.md)
- [The checker missed a listed message whose ID nobody had learned](bugs/checker-missed-a-nameless-message.md)
- [A refusal told of a change that was not yet in force](bugs/refusal-rested-on-a-pending-change.md)
- [Leads kept moving for minutes when most links were nearly full](bugs/leads-kept-moving.md)
- [A second widening could stop a queue wholly](bugs/second-widening-stops-a-queue.md)
- [Amid a wide queue's change, a node's first sends went to the dead part](bugs/first-sends-went-to-the-dead-part.md)
- [The cluster's tidying after a widening stopped a queue with one shard down](bugs/tidying-stopped-a-wide-queue.md)
- [A recovered shard acknowledged stale receipts while it waited for another](bugs/held-recovery-took-stale-receipts.md)
- [A new node was given the addresses at which removed founders began](bugs/joined-where-founders-began.md)
- [A restore into a new cluster lost every grant](bugs/new-cluster-lost-every-grant.md)
- [A queue created after a loss took sends, but delivered nothing](bugs/new-queue-waited-for-a-recovery.md)
- [A restore through a node of 0.3.0 revived a grant](bugs/old-node-restored-unscreened.md)
- [A shard that recovered beside a dead one doubled and missed moved messages](bugs/loss-beside-an-outage.md)
- [After a loss, a FIFO send overtook the copies that a topic sent again](bugs/fifo-send-overtook-resent-copies.md)
- [An accepted loss gave one ID to two messages](bugs/survivors-tail-reused-ids.md)
- [An oversized send was left in doubt](bugs/oversized-send-left-in-doubt.md)
- [A restore dropped a living partner's grant](bugs/restore-dropped-a-living-partner.md)
- [A restore dropped a living partner's grant, and its table could hide that](bugs/restore-drops-and-hides-grants.md)
- [A rotation of the admin key failed each time behind a balancer](bugs/rotation-met-a-cut-off-node.md)
- [A repeat with --keep-grants mended nothing](bugs/repeated-restore-kept-no-grants.md)
- [A subscriber could not leave a topic](bugs/subscriber-could-not-leave.md)
- [One large topic stopped every tenant's restore](bugs/large-topic-stopped-a-restore.md)
- [A revocation could not be confirmed, or seemed confirmed](bugs/revocation-unconfirmed.md)
- [A rotation expired the new admin key, and kept the old one](bugs/rotation-kept-the-old-admin-key.md)
- [In a new cluster, a stranger got a removed partner's grant](bugs/stranger-got-a-removed-partners-grant.md)
- [A survivor that had missed a rotation could not be backed up](bugs/survivor-could-not-be-backed-up.md)
- [`catalog restore` did not use the admin key that a survivor knew](bugs/restore-skipped-the-earlier-key.md)
- [An upgrade narrowed stored filters](bugs/upgrade-narrowed-stored-filters.md)
- [A subscription's FIFO dead-letter queue got a group out of order](bugs/detour-broke-fifo-order.md)
- [A command said "done" while a node used the old key](bugs/done-while-a-node-used-the-old-key.md)
- [A key with a prefix saw other queues' names](bugs/prefix-key-listed-other-queues.md)
- [A restored queue refused sends, and the status was silent](bugs/restored-alias-had-no-key.md)
- [A shared dead-letter queue did not get a copy for each subscription](bugs/shared-fallback-dropped-copies.md)
- [Denials and suspension did not bind the calls on a subscription](bugs/subscription-calls-passed-guards.md)
- [A suspended tenant's queues filled from a partner's topic](bugs/suspended-queue-took-copies.md)
- [Waiting copies were lost if their dead-letter queue had been created again](bugs/waiting-copies-missed-a-new-fallback.md)
- [A new leader of the catalog let a full tenant send again](bugs/new-leader-cleared-a-full-mark.md)
- [The oldest age was that of a message which was gone](bugs/age-of-a-gone-message.md)
- [A backlog that had filled the disks could not be delivered](bugs/backlog-locked-a-full-disk.md)
- [A metrics token was refused after `bearer` in lower case](bugs/bearer-in-lower-case.md)
- [Readable messages behind unreadable ones were not reached](bugs/behind-unreadable-messages.md)
- [A tenant's ordinary busy queue was paced for minutes](bugs/busy-queue-paced.md)
- [After a change of address, no client could call a node](bugs/certificates-lacked-new-hosts.md)
- [`remove` said "reached no node" of a delete that it had made](bugs/cli-said-reached-no-node.md)
- [After a cold copy was restored, no cluster file worked](bugs/cold-copy-left-no-working-cluster-file.md)
- [A transfer to a new target left dead letters in silence](bugs/transfer-forgot-last-receives.md)
- [An import took lines with decimal IDs for one](bugs/import-merged-decimal-ids.md)
- [The audit log had the balancer's address, or a forged one](whose-address-is-audited.md)
- [Three remedies and `tideq env` failed, and certificates ran out unnoticed](remedies-that-work.md)
- [The console's search and notices misled](bugs/console-search-and-notices.md)
- [`--cluster` was ignored, and another cluster's queue purged](bugs/cluster-option-ignored.md)
- [One tenant's policies stalled every node](bugs/costly-policies-stalled-nodes.md)
- [A dead letter's receive count fell from 2,500 to 2,048](bugs/dead-letter-count-fell.md)
- [A wide queue's retried receive got other messages](bugs/deposed-leader-denied-a-claim.md)
- [A receive answered "empty" when it did not know](bugs/empty-while-in-doubt.md)
- [After an accepted loss, deleted and purged arrivals came again](bugs/ended-arrivals-came-again.md)
- [The example worker exited in an outage](bugs/example-worker-exited-in-an-outage.md)
- [An export left messages in both its target and the dead-letter queue](bugs/export-dead-lettered-its-copies.md)
- [An export into its own source never ended](bugs/export-into-itself.md)
- [A move that came back voided its message's receipt](bugs/failed-move-voided-a-receipt.md)
- [A redrive that came back ended its message's delay](bugs/failed-redrive-ended-a-delay.md)
- [One delayed FIFO message held back every group](bugs/fifo-delay-held-every-group.md)
- [A FIFO group was never delivered again after a failed redrive](bugs/fifo-group-never-delivered.md)
- [Filters dropped events that they match in SNS](bugs/filters-dropped-events.md)
- [A healthy queue's `CreateQueue` got 503 for another shard's outage](bugs/healthy-queue-needed-dead-shard.md)
- [A killed import doubled lines that had long been confirmed](bugs/import-repeated-finished-batches.md)
- [An import exited with 0, and left lines out](bugs/import-took-another-file-for-its-own.md)
- [An import altered lines that no export wrote](bugs/import-altered-lines.md)
- [An export cut earlier messages off its file](bugs/export-cut-its-file.md)
- [An outage of the source made a transfer reorder a group](bugs/transfer-outwaited-an-outage.md)
- [A failed listing made a transfer forget its dead letters](bugs/transfer-forgot-after-failed-listing.md)
- [An export took `-` and `~/x` for local files](bugs/export-took-shorthand-for-a-file.md)
- [An export wrote its summary over its messages](bugs/export-overwrote-its-file.md)
- [An import took a file with several split lines for another](bugs/import-refused-split-lines.md)
- [Ctrl-C during a stall made an export double messages](bugs/interrupted-export-doubled.md)
- [A late packet from a restarted node failed a call in a sound cluster](bugs/late-first-frame-makes-a-gap.md)
- [A late receive claimed jobs for nobody](bugs/late-receive-claimed-for-nobody.md)
- [A retried receive claimed with no note, amid a widening](bugs/retry-between-the-fences.md)
- [A long delay was late by a whole outage once a paused follower returned](bugs/long-delay-late-by-an-outage.md)
- [Changing many queues of a large topic ran nodes out of memory](bugs/mending-a-large-topic.md)
- [A quiet group waited behind a backlog that was moved to its queue](bugs/moved-messages-were-not-fair.md)
- [A policy of 0.2.0 locked its queue after the upgrade](bugs/old-policy-locked-its-queue.md)
- [One call ended a small node](bugs/one-call-ended-a-small-node.md)
- [One subscriber's filter made a topic refuse its owner's publishes](bugs/one-filter-refused-every-publish.md)
- [A restored orphan stored a resend again](bugs/orphan-forgot-dedup-ids.md)
- [An orphan went to a later tenant with its account](bugs/orphan-went-to-a-stranger.md)
- [A retried receive with a timeout of 0 got other messages](bugs/own-release-ended-the-replay.md)
- [Creations side by side passed the quota of queues](bugs/parallel-creations-passed-the-quota.md)
- [Acknowledged publishes reached no queue](bugs/publish-passed-a-new-queue.md)
- [`PurgeQueueInProgress`, though nothing was purged](bugs/purge-in-progress-but-none-made.md)
- [A purge took a message whose redrive had been acknowledged](bugs/purge-took-a-redriven-message.md)
- [A purged message was delivered after its target had been paused](bugs/purged-message-outlasted-a-pause.md)
- [`queue set` could not remove a policy that denies everything](bugs/queue-set-could-not-undo-a-policy.md)
- [A repeated delete by ID got 404](bugs/removal-forgotten-with-its-epoch.md)
- [A restore passed the version gate](bugs/restore-passed-the-version-gate.md)
- [A restore brought back a withdrawn grant](bugs/restore-revived-a-grant.md)
- [A restored policy let in a stranger](bugs/restored-policy-let-in-a-stranger.md)
- [A message was delivered past `maxReceiveCount` while its queue was restored](bugs/restored-source-had-no-target.md)
- [A restored tenant inherited another's grant](bugs/restored-tenant-inherited-a-grant.md)
- [A retried `Subscribe` named another's subscription, or an invented one](bugs/retried-subscribe-named-another.md)
- [After a rotation of the admin key, a loss could not be accepted](bugs/rotated-admin-key-barred-recovery.md)
- [A rotation took the master key in use off every node](bugs/rotation-dropped-the-master-key.md)
- [A search matched the hidden name of a copy's topic](bugs/search-matched-a-hidden-topic.md)
- [A search missed text in a notification's body](bugs/search-missed-a-notification.md)
- [After a loss, a batch with several stale copies of one message never arrived](bugs/stale-copies-fought-for-a-note.md)
- [Two structured publishes became one](bugs/structured-publishes-merged.md)
- [A move task took messages that were hidden at its start, and left others](bugs/task-took-hidden-messages.md)
- [A move task took what had been in flight, past the first 128](bugs/task-took-what-was-in-flight.md)
- [A move task ended short while a worker held its messages for a moment](bugs/task-ended-during-a-look.md)
- [A FIFO move task took hidden messages behind its own](bugs/task-took-a-groups-tail.md)
- [A move task waited for the dead shard of a deleted source](bugs/task-waited-for-a-deleted-source.md)
- [Idle FIFO queues kept their search tables](bugs/idle-fifo-queues-kept-their-tables.md)
- [Deletes after FIFO delays had ended spent the memory for queues](bugs/deletes-after-delays-spent-the-memory.md)
- [Every delete restarted a FIFO queue's search](bugs/deletes-restarted-the-fifo-search.md)
- [A FIFO source that was created again amid a move task got its letters out of order](bugs/recreated-source-got-letters-out-of-order.md)
- [One FIFO receive after a lowered delay spent its tenant's memory](bugs/lowered-delay-spent-the-memory.md)
- [Metrics counted a message that its target had deleted](bugs/metrics-counted-a-moved-message.md)
- [A topic could outgrow its nodes and its backups](bugs/topics-had-no-size-limit.md)
- [A transfer's new notes brought two losses, and smaller faults](bugs/transfer-notes-trusted-too-far.md)
- [The check of fairness did not wait for a receive that its client had given up](bugs/fairness-judged-too-soon.md)
- [Two of 100,000 seeds failed for faults of the simulator](bugs/two-false-alarms-of-the-simulator.md)
- [Two sends were acknowledged, and one was stored](bugs/two-sends-one-stored.md)
- [Unlisted differences from SNS](bugs/unlisted-differences-from-sns.md)
- [Publishes were lost after a listing had left a deleted queue out](bugs/unlisted-queue-lost-publishes.md)
- [Copies that waited for a deleted queue were dropped, despite a `RedrivePolicy`](bugs/waiting-copies-dropped.md)
- [The SDKs for PHP and Kotlin stored a send twice when a node died](bugs/silent-resends.md)
- [After `env`, boto3 could not connect to a balancer with its own certificate](bugs/env-replaced-the-roots.md)
- [With no invocation ID, a change that the network held undid a newer one](bugs/held-change-with-no-id.md)
- [Calls that reach no shard were not slowed](bugs/unrouted-calls-took-no-turns.md)
- [Pages could take every open file](bugs/pages-took-the-open-files.md)
- [Starting a move task needed the catalog's majority](bugs/move-task-needed-the-catalog.md)
- [A deletion that was given up ran 40 s later](bugs/late-catalog-write.md)
- [Forks that all created one queue under one ID waited in line to write a note](bugs/forks-queued-for-one-note.md)
- [A late change of visibility won once four more had followed its retry](bugs/fifth-change-forgets.md)
- [The example worker waited on a hung node for longer than its lease](bugs/example-worker-outwaited-lease.md)
- [A node that only offered its bodies stayed unready](bugs/drained-node-stayed-unready.md)
- [`accept-loss` saw no loss in a shard that could elect nobody](toward-100000-seeds.md#a-majority-that-would-not-vote)
- [Metrics counted a long-delayed message twice while it was redriven](the-last-independent-check.md#what-it-found)
- [After a failover, long delays could end early by its length](long-delays.md#the-clock)
- [A quiet node took a wide queue's part for down after it was back](bugs/part-stayed-down.md)
- [A lost move from before the upgrade brought back a recent purge, or gave a FIFO group two workers](bugs/former-moves-were-lost.md#a-recent-purge-returned)
- [`accept-loss` took effect and answered 503, if its survivor had been cut off](breaking-the-recovery.md#an-answer-that-its-own-sync-dropped)
- [After `accept-loss`, a message that had moved three times was in two queues](chains-of-moves.md)
- [After `accept-loss`, a message that had moved twice was in two queues](bugs/lost-arrival-lost-its-lease.md#a-message-that-had-moved-twice)
- [Two lost moves through a deleted queue, or a loss on both sides of a move, cost a lease or the message](bugs/lost-arrival-lost-its-lease.md#a-deleted-queue-and-a-loss-on-both-sides)
- [A source with a new leader refused counts for moves that it had never sent](bugs/deleted-letter-shown-by-source.md)
- [With a visibility timeout of 0, a node that lacked a key made dead letters](encryption-at-rest.md#a-receive-that-cannot-decrypt)
- [A cluster that had gained a second node still acknowledged on one disk](one-voter.md#a-cluster-that-grows-from-one-node)
- [A suspended tenant's unmarked repeat was refused though it took effect](bugs/suspended-tenants-repeat.md)
- [After a flood of changes, a retry undid a newer one](bugs/flood-forgot-a-change.md)
- [After a full survivor's recovery, a moved message came again after its delete, or was in two queues](breaking-the-recovery.md#fixed)
- [A dead letter that a loss had moved again lost its lease](bugs/lost-arrival-lost-its-lease.md)
- [Queues that an earlier release had salvaged stayed broken after the upgrade](bugs/queues-of-an-old-salvage.md)
- [The second `join --replaces` after a loss got 503](bugs/second-replacement-refused.md)
- [After `accept-loss`, one undone dead letter brought back a whole purge](bugs/undone-move-revived-a-purge.md)
- [After `accept-loss`, a deleted queue's bodies came back and took room](bugs/deleted-bodies-returned.md)
- [After `accept-loss`, each page with a lost body closed the queue for another 20 s](bugs/salvage-waited-for-each-page.md)
- [After `accept-loss` on disks under their reserve, no queue ever opened](bugs/salvage-under-the-reserve.md)
- [A second loss took messages that its survivor held](bugs/second-loss-undid-the-copy.md)
- [A queue that existed was said not to](bugs/absent-after-recreation.md)
- [A padded URL hid the queue from the audit log](bugs/audit-line-hid-queue.md)
- [A small call wrote a large audit line](bugs/audit-log-has-no-budget.md)
- [A backup that went on at another node could lack queues](bugs/backup-switched-nodes.md)
- [A batch took its own stamp for an earlier attempt's](bugs/batch-meets-own-stamp.md)
- [A batch of dead letters never fitted its target's log](bugs/batch-never-fitted.md)
- [After `accept-loss`, old messages that had been moved were in neither queue](bugs/moved-and-lost.md)
- [A full replica dropped the bodies of moved messages, which `accept-loss` then needed](bugs/full-replica-dropped-moved-bodies.md)
- [A source showed a dead letter that its target had deleted](bugs/deleted-letter-shown-by-source.md)
- [`bench --dead-letter` ended on a 503](bugs/bench-ended-on-a-release.md)
- [A one-way cut of only the bulk link failed all calls between two ready nodes](bugs/bulk-link-cut.md)
- [Bursts of small changes ran nodes out of heap](bugs/bursts-of-queue-changes.md)
- [A flood of changes let a retried purge empty the name's next queue](bugs/busy-tenant-forgot-a-deletion.md)
- [`can-stop` allowed a stop after which every send was refused](bugs/can-stop-beside-a-full-disk.md)
- [`can-stop` said yes though the replicas that would remain could not reach each other](bugs/can-stop-beside-cut-followers.md)
- [A cancelled wide move task went on](bugs/cancel-overtook-start.md)
- [`accept-loss catalog` took a copy that was older than the joins](bugs/catalog-older-than-joins.md)
- [Sends stayed refused after a limit was lowered, or a device enlarged](bugs/changed-room-went-unused.md)
- [Thousands of pending changes on dead shards kept the catalog's leader from all others](bugs/chores-starved.md)
- [Two commands failed for want of a count, and the example worker could call AWS](bugs/cli-needed-counts.md)
- [A Kotlin clone's change of a queue got 200 and did nothing](bugs/clones-change-did-nothing.md)
- [A second press of Purge in the console took newer messages](bugs/console-purged-twice.md)
- [The console repeated an old purge as a new one](bugs/console-repeated-old-changes.md)
- [A node away from the catalog kept old routes, and beside a busy one old keys](bugs/copy-not-borrowed.md)
- [A node cut from a shard's three replicas refused its calls](bugs/cut-from-all-replicas.md)
- [A cut-off node with no replica stayed ready](bugs/cut-off-node-stayed-ready.md)
- [A listed dead letter was called gone](bugs/dead-letter-before-its-queue.md)
- [A dead letter was listed under another ID while its good copy was away](bugs/dead-letter-listed-under-another-id.md)
- [Dead letters went to a subject that no queue had](bugs/dead-letters-to-nowhere.md)
- [Changes on a dead shard held up their tenant's other changes](bugs/dead-shard-held-turns.md)
- [Dead letters for a dead shard held up others](bugs/dead-shard-held-up-moves.md)
- [Calls for a dead shard got a healthy queue's calls refused](bugs/dead-shard-refused-healthy-calls.md)
- [One dead shard stopped the `stored-mb` meter for all tenants](bugs/dead-shard-stopped-the-meter.md)
- [`AddPermission` answered 500 after a deeply nested policy](bugs/deep-policy.md)
- [Delayed messages expired with no warning](bugs/delayed-messages-not-nearing.md)
- [`tideq dev` exited once its first tenant's key was revoked](bugs/dev-needed-its-first-tenant.md)
- [The SDK for .NET repeats a call as attempt 1](bugs/dotnet-unnumbered-repeats.md)
- [A long poll that its leader had dropped was not sent again](bugs/dropped-poll-not-sent-again.md)
- [Checks that were eased after failing](bugs/eased-checks.md)
- [Accepting the catalog's loss reopened an empty one](bugs/empty-catalog-reopened.md)
- [The last good copy of a body was deleted on the word of an empty replica, or with no word at all](bugs/empty-replica-vouched-for-bodies.md)
- [A nearly full disk and one crash closed a stream](bugs/exhausted-replica-left-out.md)
- [A leader whose stream lagged delivered an expired message](bugs/expired-message-delivered.md)
- [An expiry under a new leader was not counted](bugs/expiry-uncounted.md)
- [A FIFO receive claimed messages for nobody](bugs/fifo-claimed-for-nobody.md)
- [A FIFO move task completed with nothing moved](bugs/fifo-redrive-completed-early.md)
- [A FIFO redrive moved messages past their group's first](bugs/fifo-redrive-overtook.md)
- [On a FIFO queue, an unmarked repeat of a release got a final 400](bugs/fifo-repeat-of-a-release.md)
- [A power cut in an empty node's first start left a half-made database in `damaged/`](bugs/first-start-set-pages-aside.md)
- [The survivor of an earlier acceptance overwrote that of a later one](bugs/first-survivor-outranked-the-second.md)
- [The copy of the catalog's first survivor looked newer than the second one's catalog](bugs/first-survivors-copy-looked-newer.md)
- [A disk that came back was trusted by a follower that had helped to replace it](bugs/follower-missed-the-empty-run.md)
- [One start on another cluster's data closed every shard](bugs/foreign-data-directory.md)
- [A forked worker's heartbeat was refused for a dead worker's call](bugs/fork-met-a-dead-workers-stamp.md)
- [A founder took a joined node's old data for its own, and `join` admitted a node that it could not create](bugs/founder-adopted-joined-data.md)
- [A full target was sent a whole batch of moves every second](bugs/full-target-sent-every-batch.md)
- [Grants outlived a suspension, and passed to an account's next tenant](bugs/grants-outlived-tenants.md)
- [In a cluster that grew from one node, a shard with one replica raised no alert](bugs/grown-cluster-missed-no-replicas.md)
- [A purge that was cut off was never finished, or was finished late](bugs/half-done-purge.md)
- [A restoration that lost its donor left a mixture of two catalogs](bugs/half-restored-catalog.md)
- [A client with no key shut out every tenant's sends](bugs/half-sent-bodies.md)
- [The shipped HAProxy file never recovered from a burst of connections](bugs/haproxy-collapsed.md)
- [The shipped balancer's 503 for a large receive reached programs](bugs/balancer-refused-large-receives.md)
- [A burst of receives over HTTP/2 was reset after it had claimed](bugs/streams-reset-after-claiming.md)
- [Over HTTP/2, a send that was given up arrived after a long cut](bugs/stream-outlived-its-dedup-id.md)
- [A held refusal kept a copy of its request](bugs/held-refusal-kept-its-request.md)
- [A hold stopped a queue and its workers for as long as a link was cut](bugs/hold-outlasted-a-cut.md)
- [A leader's last entry was lost though a follower had told it of that](bugs/holder-died-before-it-could-win.md)
- [Honest large uploads cut each other off](bugs/honest-uploads-cut-off.md)
- [`inspect` and a start disagreed on damage](bugs/inspect-and-start-disagree.md)
- [`join` was refused after a founder had moved](bugs/join-after-a-move.md)
- [`join` put back an old cluster file, and so destroyed the only admin key](bugs/join-lost-admin-key.md)
- [A survivor that was the newcomer of a move stayed the only voter](bugs/joining-survivor.md)
- [Lapsed leases stayed charged](bugs/lapsed-leases-stayed-charged.md)
- [A late send or purge reached the name's next queue](bugs/late-call-reached-next-queue.md)
- [A refused or repeated start of a move task moved messages](bugs/late-move-task.md)
- [A late order to accept a loss overwrote a sound majority](bugs/late-order-to-accept-a-loss.md)
- [A purge's late first attempt emptied the name's next queue](bugs/late-purge-beside-a-deletion.md)
- [A receive's late first attempt claimed from the name's next queue](bugs/late-receive-beside-a-deletion.md)
- [A removal that got 503 took later sends](bugs/late-removal-took-sends.md)
- [A held start of a move task began a second task on the name's next queue](bugs/late-task-reached-next-queue.md)
- [A late heartbeat undid the worker's next extension](bugs/late-visibility-change.md)
- [A late word on an earlier move let a node delete the last good copy of a body](bugs/late-word-spared-bodies.md)
- [Leases ran out while a shard's disks were stalled](bugs/leases-ran-out-in-a-stall.md)
- [A survivor that was being drained stayed the only voter for ten minutes](bugs/leaving-survivor.md)
- [The smallest node refused a legal message for ever](bugs/legal-message-never-fitted.md)
- [One listing had an ID twice](bugs/listed-twice-in-a-cycle.md)
- [A message that went round a cycle during its own move was listed twice](bugs/listed-twice-while-moving.md)
- [A command's log lines broke its JSON](bugs/log-lines-in-output.md)
- [A restarted leader set log time back](bugs/log-time-lost-at-a-restart.md)
- [A node exited with "log time would fall"](bugs/loop-clock-fell.md)
- [`accept-loss` could go on from a replica that had been replaced](bugs/loss-accepted-by-replaced-node.md)
- [`accept-loss` could keep another replica than it had shown](bugs/loss-accepted-unlike-its-preview.md)
- [`accept-loss` kept an empty replica while the whole one was starting](bugs/loss-accepted-while-survivor-started.md)
- [`delete-lost` trusted what a silent replica had once said](bugs/lost-on-an-old-word.md)
- [A leader that had not heard of an accepted loss lost messages](bugs/leader-had-not-heard-of-the-loss.md)
- [A malformed receipt for an absent queue got 404, not 400](bugs/malformed-receipt-for-absent-queue.md)
- [Delays or leases that ended together stalled other tenants](bugs/mass-deadlines-stalled-a-loop.md)
- [A node took more memory than `memoryMb`](bugs/memory-off-the-heap.md)
- [A move between two dead nodes never ended](bugs/move-between-dead-nodes.md)
- [After a step of the clocks, a retried start began a second move task](bugs/move-task-after-a-clock-step.md)
- [A move task moved expired messages](bugs/move-task-moved-expired.md)
- [A held-up move task spent its count on newer messages](bugs/move-task-took-newer-messages.md)
- [Move tasks ran nodes out of heap](bugs/move-tasks-stopped-nodes.md)
- [One group kept another from catching up, and after an accepted loss a message came twice](bugs/moved-message-came-twice.md)
- [A state store waited for its stream's appends, and after an accepted loss deleted messages returned](bugs/twin-waited-behind-appends.md)
- [After a move, discovery and new certificates named a node's old host](bugs/moved-node-kept-old-host.md)
- [Moves filled the disks that they went to, and then never ended](bugs/moves-filled-their-targets.md)
- [A dead letter that arrived after its source was created again failed every move task](bugs/nameless-dead-letter.md)
- [Just after an outage, a new change of visibility was refused as late](bugs/new-change-refused-after-outage.md)
- [A new purge with an ID and no number was refused](bugs/new-purge-with-no-number-refused.md)
- [No queue could be created on slow links, and no wide one beside eight dead shards](bugs/no-shard-for-a-new-queue.md)
- [An unreadable old segment stopped every start once the size of segments had changed](bugs/old-bad-sector-stopped-starts.md)
- [A damaged node deleted the last good copy of a body](bugs/old-log-deleted-for-room.md)
- [Late calls for an ended wide move task spoiled a newer one's count, or ran it again](bugs/old-task-reached-other-parts.md)
- [A shard with one replica raised no alert](bugs/one-replica-no-alert.md)
- [The catalog's survivor obeyed an order that had waited through its sleep](bugs/order-waited-through-a-sleep.md)
- [A late first attempt brought back a deleted queue, or a withdrawn grant](bugs/overtaken-catalog-change.md)
- [A first attempt was stored after its own retry](bugs/overtaken-first-attempt.md)
- [After a short freeze, messages waited 20 s beside a waiting worker](bugs/parted-link-stranded-polls.md)
- [`tideq peek` called a queue of 5,000 messages empty](bugs/peek-said-empty.md)
- [A long poll got 503 after 32 changes of its queue](bugs/poll-outlived-changes.md)
- [A move task never ended while polls kept trying an unreadable message](bugs/polls-kept-a-task-running.md)
- [A purge took sends that followed its answer](bugs/purge-after-its-answer.md)
- [A jump of the wall clock let a late purge reach the name's next queue](bugs/purge-lock-out-by-wall-clocks.md)
- [A purged message appeared later in its move's target](bugs/purged-message-appeared-in-target.md)
- [`queue set --dead-letter` silently reset `maxReceiveCount`](bugs/queue-set-reset-deliveries.md)
- [Two racing move tasks on a wide queue both started](bugs/racing-move-tasks.md)
- [A node back from a long cut was ready while it refused every call](bugs/ready-while-refusing.md)
- [A redrive said that its source did not exist](bugs/redrive-to-recreated-source.md)
- [A refusal can follow an unmarked attempt that took effect](bugs/refusal-after-unmarked-attempt.md)
- [A shorter retention that the catalog had no room for stopped its queue for 2.5 s](bugs/refused-change-left-its-hold.md)
- [A refused purge of a wide queue took newer messages](bugs/refused-wide-purge-took-messages.md)
- [CreateQueue took another region in an ARN for other settings](bugs/region-made-settings-differ.md)
- [A relayed poll claimed for a dead gateway](bugs/relayed-poll-claimed-for-nobody.md)
- [A node that had missed very many deletions stopped at each start](bugs/reload-outgrew-a-record.md)
- [A partner's retried purge emptied the queue of a tenant that was removed and created again](bugs/removed-tenants-queue-left-no-note.md)
- [Eight repeated calls with no ID let a retried deletion take a new queue](bugs/repeats-filled-a-row.md)
- [A dead host's replacement, with an equal and empty disk, never got a large shard](bugs/replacement-got-no-large-shard.md)
- [`join --replaces` on a cluster of one node never ended](bugs/replacing-the-only-node.md)
- [A replayed FIFO receive left out a message](bugs/replay-cut-short.md)
- [A replayed receive hid a message for over 12 hours](bugs/replay-past-twelve-hours.md)
- [After a change of scope, a resend got another message's ID](bugs/resend-got-another-groups-id.md)
- [The resend of a stored message was refused](bugs/resend-refused.md)
- [After a restart, new purges of an often reused name are refused](bugs/restart-refuses-purges.md)
- [A restart of a quiet shard added up to a minute to its leases](bugs/restart-lengthened-leases.md)
- [A restore revived revoked keys, and missed a page that was cut out](bugs/restore-revived-keys.md)
- [Records were retired late](bugs/retired-late.md)
- [The retry of a cancellation that took effect got 404](bugs/retried-cancellation-refused.md)
- [A retried start of a move task began a second task](bugs/retried-start-began-a-second-task.md)
- [A replaced node deleted the last good copy of a body on its return](bugs/returning-node-deleted-last-copy.md)
- [Sends under one invocation ID froze every replica](bugs/reused-invocation-id.md)
- [Going back to 0.1.0 by the manual's install ran a mixture of both builds](bugs/rollback-mixed-jars.md)
- [A power cut after a rotation brought back the expired admin key](bugs/rotation-not-durable.md)
- [Every first attempt of the current SDK for Ruby was taken for a retry](bugs/ruby-first-attempts.md)
- [After `accept-loss`, moves hung or were made twice, and delays were forgotten](bugs/salvage-forgot-what-was-under-way.md)
- [`accept-loss` never ended for a deep queue, or one with an unreadable dead letter](bugs/salvage-never-ended.md)
- [After a loss, a wide move task started again on the salvaged part](bugs/salvaged-part-restarted-its-task.md)
- [Just after a salvage, a dead-letter queue had no sources](bugs/salvaged-queue-had-no-sources.md)
- [After a loss, a wide move task was listed as COMPLETED with messages left](bugs/salvaged-wide-task-completed.md)
- [A loss that was accepted twice brought back a message that had moved](bugs/second-acceptance-revived-messages.md)
- [`tideq send` exited with 0, having mangled an attribute or sent nothing](bugs/send-command-mangled.md)
- [A short poll seemed up to 20 s younger than it was](bugs/short-poll-seemed-young.md)
- [A suspended node woke to a restarted peer, and ran its old calls](bugs/sleeper-met-a-restarted-node.md)
- [With commits of over 3 s, receives claimed messages and got 503](bugs/slow-commits-failed-receives.md)
- [A deleter's slow clock let a repeated purge empty the next queue](bugs/slow-deleter-unguarded-purge.md)
- [One tenant's slow uploads got a neighbour's sends refused](bugs/slow-uploads-refused-prompt-ones.md)
- [A snapshot on a slow disk outgrew the heap](bugs/snapshot-outgrew-the-heap.md)
- [`accept-loss` overwrote a complete replica with a stale one](bugs/stale-survivor-chosen.md)
- [A stalled shard failed large receives on its leader's other shards](bugs/stalled-shard-holds-large-replies.md)
- [A new heartbeat was taken for a late attempt at another](bugs/stamps-collided.md)
- [A start deleted its own copy of RocksDB's library](bugs/start-deleted-its-library.md)
- [One turn's state writes outgrew a simulated link](bugs/state-entry-outgrew-its-link.md)
- [`status` said that every queue was served while a shard committed nothing](bugs/status-called-a-stuck-shard-served.md)
- [`status` gave wrong advice on lost bodies, and after an accepted loss](bugs/status-gave-wrong-advice.md)
- [`can-stop` and `status` called a replica up to date that was not](bugs/status-missed-stalls-and-cuts.md)
- [A stuck dead letter blocked its queue for a tenant past its memory share](bugs/stuck-moves-blocked-receives.md)
- [After `accept-loss catalog`, one tenant's queue could show another's messages](bugs/tail-took-subjects.md)
- [A move task counted messages that a purge had taken](bugs/task-counted-purged-messages.md)
- [A move task waited for a dead letter, or slept on an empty queue](bugs/task-waited-for-a-dead-letter.md)
- [`accept-loss catalog` preferred a survivor's uncommitted writes to newer copies](bugs/uncommitted-tail-outranked-the-copies.md)
- [An unnumbered repeat of a purge emptied the name's next queue](bugs/unnumbered-purge-hit-next-queue.md)
- [A directory that could not be read was taken for missing](bugs/unreadable-directory-taken-for-missing.md)
- [Shards stayed closed after their volumes came back](bugs/volumes-brought-back.md)
- [Witnesses passed a node's former disk](bugs/witnesses-passed-a-former-disk.md)
- [A crash in a start passed for a reboot](bugs/crash-in-a-start-passed-for-a-reboot.md)
- [Repeats of a lapsed receipt starve a removal by ID](bugs/refusals-starve-a-removal.md)
- [Starved compaction filled the heap](bugs/starved-compaction-filled-the-heap.md)
- [An operator could vouch for a disk that its node knew to be old](bugs/vouched-for-a-known-old-disk.md)
- [A restart hid that a machine had been restored with its memory](bugs/restart-hid-a-restored-machine.md)
- [A shard answered a node that was no member](bugs/shard-answered-a-stranger.md)
- [A rolled-back replica voted before its witness was heard](bugs/vote-before-the-witness.md)
- [A wide move task began with a burst](bugs/wide-move-task-burst.md)
- [A wide move task ran on its first part only, and showed COMPLETED](bugs/wide-move-task-half-started.md)
- [On a wide queue a long poll outlived its retry](bugs/wide-poll-outlived-its-retry.md)
- [Long polls on wide queues got a neighbour's calls refused](bugs/wide-polls-shut-out-neighbours.md)
- [With one part's shard down, three SDKs received nothing from a wide queue](bugs/wide-receive-needed-every-part.md)
- [A wide move task did not end while its first part's leader was cut off from another part](bugs/wide-task-never-ended.md)
- [After widenings, idle small nodes refused a large send](bugs/widened-refuses-large-send.md)
- [Replicas that shared a zone were never moved apart](bugs/zones-never-parted.md)
- [An import missed dead letters, or refused to resume](bugs/import-missed-uncounted-letters.md)
- [Some raw copies stopped an import](bugs/raw-copies-stop-an-import.md)
- [A queue that was its own subscription's dead-letter queue stopped the cluster](bugs/own-fallback-stopped-nodes.md)
- [A queue that was changed in its first second left the listing](bugs/changed-queue-left-the-listing.md)
- [Before finalizing, a tenant that had emptied its queues stayed full](bugs/emptied-tenant-stayed-full.md)
- [Filters with many dotted keys let a publish end a node](bugs/dotted-keys-ended-nodes.md)
- [A topic's owner was charged for what the cluster chose to keep](bugs/topic-charged-for-what-others-held.md)
- [Metrics took long-delayed messages for old](bugs/long-delays-counted-as-old.md)
- [`shard verify` failed on a sound shard](bugs/verify-failed-at-a-handover.md)
- [A purge did not end a move task that waited for a dead shard](bugs/purge-did-not-end-a-waiting-task.md)
- [A queue was widened for a fault that had passed](bugs/widened-for-a-fault.md)
- [Questions to a dead node waited for the next dial](bugs/questions-waited-for-a-dial.md)
- [A replica that left kept the window that it had borrowed](bugs/closed-replica-kept-its-window.md)
- [`salvage` could not read a queue whose policy denied its owner](bugs/salvage-obeyed-a-denial.md)

## Not bugs

- [Three chapters of the simulator demanded what is not promised](bugs/chapters-asked-too-much.md)
- [A topic's copy seemed to reach a queue with no subscription](bugs/unsubscribe-named-an-older-subscription.md)
- [A full survivor's recovery logged "found no copy"](bugs/full-survivor-found-no-copy.md)
- [A count had one message more than were live](bugs/counted-after-its-target-deleted-it.md), which has [since been fixed](bugs/deleted-letter-shown-by-source.md) all the same
- [`CreateQueue` got 503 just after two nodes paused](bugs/creation-just-after-a-pause.md)
- [`join --replaces` cannot reuse the dead node's address in a cluster of three](bugs/join-at-a-dead-nodes-address.md)
- [Two statements that the engine did not keep to the letter](bugs/past-max-receive-count.md)
- [Three pages of the manual left a case out](bugs/three-pages-said-too-little.md)
- [Two failures of the fault harness that nobody had judged](bugs/unjudged-harness-failures.md)
