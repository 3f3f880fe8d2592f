# Remedies that work as written

**Decision.** The runbook's remedies use only what an operator has, and `RunbookTest` runs its shell blocks from the page itself. Certificates are watched by how much of their life is left. `tideq env` moves only Tideq's services.

A trial that followed the manual found each of these.

## The runbook

| Remedy | What went wrong | Chosen | Not chosen |
|---|---|---|---|
| Find who fills the disks | It ranked by messages. One tenant with 708 messages of 1 MB hid behind twelve with 1,500 tiny ones each. | Bytes by queue, which is now one of the measures by which a node picks its 100 worst, and bytes by tenant, for one who spreads over many queues. Both come from the census that a scrape takes anyway. | The catalog's meter, which exists to enforce quotas, and knows no queues. |
| Change or read a tenant's queue | The commands need a tenant's key. | Borrow a narrow key, and revoke it. `key create --env` makes that three lines, and the audit log has it. | Letting the admin key read messages with no trace. A command that makes and revokes the key itself would leave one behind unseen if it were killed. |
| Delete unused queues | Nothing showed which. | `tenant list --by-queues`, and two readings of the tenant's page. | A time of last use. It would be a new stored field on the path of every send. |

A first draft of the borrowed key began with `eval "$(tideq key create ...)"`. Had that failed, the last line would have revoked whichever key the shell held before.

**Cost.** Unused queues take a day to find. A redrive needs a key with no prefix. `--by-queues` makes a call for each tenant, and was not timed with thousands.

## Certificates

A node's `certificateFile` ran out with no sign: health checks do not verify it. Each loaded file now has a gauge, for the first of its certificates to end. It describes what is in use, so a renewal that the node refused does not silence it.

A fixed 14 days would alert for ever on certificates that last six. Renewal tools commonly act when a third is left, so the warning needs under a quarter too. That takes a second gauge. `status` learns it through the vitals, an open map, so no form changed.

**Tests.** `CertificateExpiryTest`, and a story in `alert-stories.yaml`.

## `tideq env`

It set `AWS_ENDPOINT_URL`, which sends S3's calls to Tideq too. It now sets one variable for each service. SDKs have no such variables for keys or trust, so `--beside-aws` leaves those to the app's code.

It already left out the cluster's authority if the balancer showed another certificate. But it assumed the cluster's when the balancer did not answer, had no way to name a private authority, and said nothing in either case. Which of the two the trial met is not known. It now takes the first of `TIDEQ_CA_FILE` and `ca.pem` that vouches, and says so if none does, or if it could not look.

**Test.** `EnvTest`, with boto3 through the shipped HAProxy.

## Transfers through a proxy, and SNS's filters

Import and export use Netty's `HttpProxyHandler` for the other endpoint. A call waits for the tunnel, so a proxy's refusal is known never to have been sent, and leaves no message in doubt. The handler always asks for `CONNECT`, also for an `http` endpoint, where the AWS CLI would not. `ProxiedTransferTest` has a proxy of its own; no other was tried.

SNS limits the product of a filter's keys' values, and Tideq limited their sum. To take only the product would refuse filters that the last release took, so either will do. That release cannot read a filter with over 150 conditions, so those wait for version 9. The limit on work for one message is as it was.
