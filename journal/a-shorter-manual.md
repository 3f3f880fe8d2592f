# A shorter manual

**Decision.** The README stays under 1,000 words, and the user's manual under 20,000, by `wc -w`. Each fact has one place. No promise or exception is dropped to get there.

## The problem

A trial as a new operator could not use the manual. Known issues were 72% of the README, and lost sends shared a list with trifles. Old releases were named 29 times. Earlier rounds of shortening had squeezed sentences until they were riddles, such as "They are of other groups."

| Words | Before | After |
|---|--:|--:|
| README, before its new figures | 1,873 | 730 |
| Guarantees | 3,087 | 2,200 |
| Known issues, as a page | | 830 |
| For apps | 6,350 | 3,600 |
| For operators | 11,830 | 7,500 |
| Reference | 5,590 | 3,400 |

## Where the words went

| What | Now |
|---|---|
| An open bug that was also an exception in the guarantees | Only in the known issues, which the guarantees name as exceptions |
| What holds only during an upgrade, or for old data | The page on upgrades |
| The lists of commands, options and metrics | `--help` and `# HELP`, which already had them |
| Rules that matter only with one option, such as `--keep-grants` | That command's `--help`: about 500 words in all |
| Each case in which an import stops | Two sentences. The command names the case and the message when it happens. |
| Mechanisms, and the glossary's terms for them | The internals |
| Four of a diverged replica's six steps | `tideq salvage` |

## What failed

- **Summing up an exception widens it.** The first draft put cases 5 and 6 of the retries into one sentence each, and so excused more than the code needs. A comparison with the old text, line by line, put about 500 words of such conditions back.
- **Merging pages gains almost nothing,** only a title each. So only four were merged, where a reader would look in the other page first.
- **Tables of prose cost words and read badly.** Those became lists. Tables stay where a reader looks up a row.

## Following it

The README's first message and the apps' Python examples ran as written on `tideq dev`. From the unpacked package, three nodes with TLS then went through forming, tenants, HAProxy, a backup, a purged queue's restore, a master key's rotation, a restart, `salvage`, a site's restore, a join, a drain, a wiped disk and an accepted loss of all 36 shards. No step was wrong.
They shared one machine, so each had less memory, no warm-up, and its own address in place of `0.0.0.0`. The salvaged copy had not diverged. Not followed: systemd, containers, upgrades, a cold copy, new addresses, a new authority, and S3 as the store.

Accepting the loss took one command for each shard, and over two minutes in all on two cores. There is still no `--all`.
