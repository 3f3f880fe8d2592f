# Feeding Lambda handlers

**Decision.** A command that the tenant runs, `tideq forward`, is an ordinary worker that posts Lambda's event to a URL. Nodes know nothing of it.

**The problem.** Each Lambda consumer needed a poller written for it. Pushing from the nodes would spare the command, but they would then call addresses that strangers choose, and a slow handler would take their memory.

| Question | Choice | Why |
|---|---|---|
| A 200 whose body is not JSON | A failure, as in Lambda | A proxy's page, or the emulator's "Task timed out", must not delete a batch. A handler that answers `OK` is told why. |
| A FIFO handler names only the first failure | The group's later messages fail too | Lambda deletes them. But a handler that stopped there has not done them, and nobody can tell. They may so run twice. |
| The handler is down | The batch waits | To fail it would walk the whole backlog into the dead-letter queue during a deployment. |
| A renewal is refused | Nothing, until the delete | Many handlers delete each message themselves. And closing the connection would not stop a handler. |
| Workers | One by default | Lambda gives an instance one event at a time, and handlers rely on that. |
| The lease | 60 s, renewed each 20, whatever the queue's timeout | Lambda's advice is a timeout of six times the function's, which would hide a dead command's batch for up to 90 minutes. |

The two rows on renewals and the lease proved wrong: see [Leases in `tideq forward`](leases-in-forward.md).

Not built: waiting for a batch to fill, batches over ten, and filters.
