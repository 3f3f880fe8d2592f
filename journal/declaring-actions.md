# One row for an action, and one verdict on doubt

**Decision.** Each action is one `Operation`, with its right, effect, audit and memory of retries. Our own actions also name their members. Memories answer with a `Trace`, and `Doubt.reply` alone turns a refusal into a 503.

## The problem

Eleven sets of names in three files said what an action is. SNS wrapped its guards another way, and STS had none. An action counted as read-only if its name began with `Get`, `List` or `Search`. A new action got whatever rule its absence from each set happened to mean, and keys, roles and usage were about to add many.

Writing the rows out showed two accidents:

- `DescribeTenant`, `QueueInfo`, `CanStopNode` and the like counted as changes, by their names. So a retry of one got 503 in place of `NoSuchTenant`.
- SNS's `AddPermission` and `RemovePermission` looked for their notes after a suspension only because SQS has actions of those names. Now every change of a topic that has a single note does.

## The row

| Option | Outcome |
|---|---|
| One enum for all | Two services have an `AddPermission`, and one file would name every handler. |
| Annotations on handlers | It needs reflection, and a forgotten one fails only when it runs. |
| A builder with defaults | A default is again a rule that nobody chose. |
| **A record with compulsory columns, in a table for each API** | Each column is an enum that is switched on with no default. |

Who vouches for the key was at first planned as a column of its own. It follows from the effect in every row, so it is none. The data path's nine actions have the same record, which an exchange only points at.

`guards.txt` is still kept apart. Made from the rows, it would agree with any mistake in them. It now also says which actions change something and which are audited, and a node's answers and log are held to that. The test of oversized requests takes each action from it, and each member from the rows.

## Members

| Option | Outcome |
|---|---|
| Note which members an action reads, and refuse the rest | No list to keep. But that is known only after the action has run, and some members are read only on some paths. |
| Ignore case | It mends `Rights`, and not `right`. |
| **Declare them in the row** | A row of the admin API cannot be built without them. A member that is forgotten there is refused, so its first test fails. |

A member is a text, a list of texts or a map of texts, so no unknown member can lie deeper. The Query protocol's maps dropped a misspelt `Attribute.1.value` while parsing; the parser now keeps a mark of it. A member that is given twice is refused too.

The check first came before that of the key's right. Five tests of rights then failed, as they send one request to every action. It now comes after, so a key learns nothing of an action that it may not call.

**The cost.** A newer command that sends a new member is refused by an older node of 0.4.0 or later. That is the safe side: the last release needed a member to be renamed, `pageToScreen`, to get the same effect.

## Doubt

Seventeen places in eleven files decided that a refusal was in doubt, in three ways: by a flag, by converting the error, or by throwing a converted one. Now a place can only report what it knows, and `Doubt` has the rules. They were moved and not changed, except that metrics now always count the refusal itself, and not the 503 that hides it.

Found and unknown give the same reply today, since a memory that has found its call and can repeat the answer does so before any refusal. They are kept apart for the callers that act on the difference, such as a purge.

**Not done.** The memories in the stream and the state store keep their own outcomes, and are turned into a `Trace` at the gateway. Their number is the same.

## The packages

The actions lay in one folder of some 70 files. They are now in `message`, `queue`, `topic` and `admin`, each with its table, around a core with the exchange, the guards and the routes. `ArchitectureTest` keeps the four free of cycles.

The core still names `message`: an exchange starts the data path's actions itself, and borrows tools from their `Workspace`. An interface between them was considered and not built. It would add an indirect call to every message, and `Peeking` would need a cast to get the workspace back. The other cost is that much of `Exchange` had to become public.
