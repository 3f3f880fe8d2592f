# Filters dropped events that they match in SNS

**Fixed.** An independent test of the SNS API found these by comparing with SNS's developer guide, and with the answers from AWS that LocalStack's tests record. Nothing was run against AWS.

| How it showed | Cause | Now |
|---|---|---|
| `{"detail.kind": ["paid"]}` dropped `{"detail": {"kind": "paid"}}`, and the reverse | A key was looked up as one member. SNS joins the names on a path with dots. | `FieldPaths` splits keys at dots, in filters and in bodies. |
| A valid body matched nothing if any part of it was very deep, or had a very long number or name | Jackson throws the same exception at its limits as for bad syntax, and that was read as "not JSON". | `JsonScanner` has [no limits](../bounded-work.md). |
| `exists: true` passed null and `""`; `exists: false` passed a message with no attributes | Written from memory | As the guide's page on key matching says |
| A `Number.Array` attribute was refused, and so was an eleventh attribute | A publish was read by SQS's rules. | Both are taken, up to 100 attributes. |
| After a filter on bodies was removed, the next filter matched no attribute | The scope stayed, and was hidden while there was no filter. | It goes with its filter. One that is set ahead of a filter, or that 0.3.0 left behind, is shown. |

## Choices

- **More than 10 attributes, and a raw subscriber.** SNS discards that copy. That is a silent loss, and refusing the publish would let one subscriber block the others. So the copy has them all. The price: `SendMessage` would not take such a message, or one with a `Number.Array`, so neither would an import.
- **Dots are split only to 16 levels.** A key of 8,000 dots would otherwise be a recursion that deep, and a hundred bytes of heap for each. A new filter with more is refused. A stored one still matches bodies that spell the key as it does, as in 0.3.0.
- **A wildcard with `\*` or `\\` is refused** when it is set. Its author probably means an escape, which it never was here, and we found no word on it in SNS's guide. Stored ones match as before.
- **`a.b` and `a.c` must match in one item** of an array `a`, exactly as their nested spelling must.

## Cost

Two changes deliver less than 0.3.0 did, so they hold [only for filters that version 8 sets](upgrade-narrowed-stored-filters.md). `exists: true` needs `null` and `""` beside it to pass those. A subscriber that used `exists: false` to catch messages with no attributes needs its publishers to set some attribute.
During an upgrade, each node filters by its own build's rules.

## Tests

`TopicFiltersTest`, whose cases all fail against 0.3.0; `FilterTest`; and `JsonScannerTest`, which compares the scanner with Jackson on 100,000 mutated texts.
