# A restore that only adds

**Decision.** A restore creates what is missing, by the ordinary steps, and changes nothing that exists. So it is safe on a cluster that is serving.

## The problem

Every node has a copy of the catalog, so a lost majority was already [mended from copies](accepting-a-loss.md). Nothing helped after a tenant was removed by
mistake, or once every disk was gone: 3,000 tenants would need new keys, and 60,000 queues their settings.

## Options

Only the last was built. The others were reasoned about.

- **Put the catalog back as it was.** Placements would go back, and nodes would drop replicas that are in use. A queue deleted since would return with its old subject,
  which is sealed, or worse, is not yet. Revoked keys would work again.
- **Restore names with their old subjects, where a shard still has them.** That would keep messages when the catalog alone is lost. But a shard's nodes hold copies of the
  catalog on the same disks, so that case hardly exists, and nothing could tell a queue that was lost from one whose deletion was.
- **Create what is missing, by the ordinary steps.** A new queue gets a new subject, so no deleted message can return, and there is no closed state or downtime.

## What was still unsafe

- **Subjects are revisions.** A catalog that lost writes, or a new one, is behind the backup. A restore first makes it leap 2^32 beyond the backup's revision.
- **A dead-letter rule holds a subject.** In a new cluster that number can be another tenant's queue, or on a shard that does not exist. The rule is restored pointing at subject 0, which no queue
  has, and then follows its target's name as always. Until then the source keeps its messages.
- **An account can pass to another tenant**, so a queue is saved with its tenant's name too.
- **A removed tenant's keys may have been revoked for a reason**, and the catalog does not remember which. The tenant comes back suspended.

## The file

Tenants' secrets were sealed already, but names, policies and tags were not, and a changed file could feed the shards settings that no client could.
Each page is therefore sealed whole by the node. To restore elsewhere, the command sends the key that is derived for sealing, and not the old cluster's secret,
which would open that cluster too. Pages were not chained at first: [they are now](bugs/restore-revived-keys.md).

## A wrong guess

The first test wiped all five nodes and tried to accept the loss. That is refused, rightly, when no node has a copy: it could not know the members. The way back
from there is a new cluster, which is why a restore works across secrets and numbers of shards.
