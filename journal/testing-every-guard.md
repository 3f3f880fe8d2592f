# Testing every action against every guard

**Decision.** One table, `guards.txt`, says what guards each action, and `GuardsTest` holds real nodes to it. An action that a node serves and the table lacks fails the test.

## The problem

Independent tests found guards missing on each newer way in: [prefixes](bugs/prefix-key-listed-other-queues.md), [suspension](bugs/suspended-queue-took-copies.md) and [denials](bugs/subscription-calls-passed-guards.md). Each guard had been tested only with the actions of its day.

## Options

| Option | Why not |
|---|---|
| Take the expectations from `Guards` | The test would agree with any mistake there. Only the actions' names come from the product. |
| The gateway's fake shards | They have no move tasks or metering, and a refusal of a request that could never succeed shows nothing. |
| Real nodes, with a new tenant for each guard | Chosen. Every tenant's request succeeds when no guard is up. 83 cases took 94 s on three busy cores. |

Admin actions are shown to pass or fail their guards, but many name things that do not exist.

## What it found

One hole: [a subscriber could not leave](bugs/subscriber-could-not-leave.md). Our first test of the version gate was wrong, since `tideq dev` finalizes old data. It now checks the version first.
