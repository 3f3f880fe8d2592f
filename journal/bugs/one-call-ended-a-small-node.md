# One call ended a small node

**Fixed.** Independent tests of the limits found three calls that each ended a node of 256 MB with `OutOfMemoryError`. The budget counts a request's bytes twice, and nothing that is built from them.

| Call | What was built | Now |
|---|---|---|
| A publish with `MessageStructure=json`, and 2 MB of nested arrays | A Jackson tree, of about 50 bytes a byte, before any check of size | `JsonScanner` passes over the other protocols' entries, and decodes the chosen one in place. |
| A publish within every limit: 1 MiB of small arrays as the body or a `String.Array`, to a topic with a filter | The same tree, on each loop at once | `Fields` keeps four bytes for each value that a filter names, and at most 32,768 decoded values. |
| A `Policy` or an attribute's name of 7 MB | A string of 14 MB, copied for the audit log, the call's stamp, the parser and the error message | `Params` refuses a text over 32 KiB, or a collection over 192 KiB, before it copies. |

The same mistake was in the names of an action, a queue and a message's attribute, in the audit log's parameters, and in a receive's list of attributes.

Capping the message before parsing it would not have been enough for the first: the text for queues may be small beside the others, and a tree of 1 MiB is already 50 MB.

## Cost

A document over 32 KiB gets `InvalidParameterValue`, where one over 8 KiB gets `InvalidAttributeValue`. In a message's structure, only a repeated `default` or `sqs` is refused, since noticing any repeat takes memory for every name.

## Tests

`OversizedRequestsTest` enlarges each text, key and collection of a request for each of a tenant's actions, on a node of 256 MB, and then restarts it, backs it up and restores. Its three tests fail against 0.3.0.
The one with filters fails there by a refusal: on real processes it took three publishers and `threads: 4` to end the node.
