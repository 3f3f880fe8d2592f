# The bytes beside a body

**Decision.** From format 9 a payload leaves out what a receive can work out, and a cold file frames a body in 5 to 7 bytes. The encryption's own 47 bytes stay.

## The problem

Each replica of a held message took 136 bytes beside a body of 4 KB, against a target of 100. For small messages that is nearly the whole cost: a body of 16 bytes took 113 in a cold file, so 2 billion did not fit 27 disks of 20 GB.

| Part | Before | Beside 4 KB | Beside 16 bytes | Not encrypted, 16 bytes |
|---|--:|--:|--:|--:|
| The record's frame | 16 | 6 | 5 | 5 |
| Encryption: form 1, growth 4, salt 16, key 4, account 6, tag 16 | 47 | 47 | 47 | |
| The body's MD5 | 16 | 16 | | |
| Form and time of the send | 7 | 7 | 7 | 7 |
| Sender | 6 | | | 6 |
| Four empty labels | 4 | | | |
| **In the cold file** | 96 | **76** | **59** | **18** |

The sums are arithmetic. `benchmarks/backlog.py` measured 97, 76 and 17 to 20 for the first, second and last. The pages come on top: [the whole table](a-deep-backlog.md) has them.

## Options

| Option | Saves | Verdict |
|---|--:|---|
| No group and no head in a cold frame, and a length of one to three bytes | 10 or 11 | **Taken.** A cold file has one owner. |
| No MD5 for a body of up to 256 bytes | 16 | **Taken.** The salt covered the body through its digest, so it now covers such a body itself. A test has two bodies with one CRC. |
| No sender when that is the account in the cipher's header, and one bit for empty labels | 10 | **Taken** |
| No MD5 for any body | 16 | It would be a second pass over 4 KB for each receive, to save 0.4% of the disk. |
| No checksum in a cold frame, since the index has one | 4 | `inspect --scan`, and the copy of a body whose snapshot is not loaded yet, have no index at hand. |
| A salt of 12 bytes, or a tag of 12 | 8 | It weakens the cipher for 0.2% of a usual message. |
| The account and key's ID once for a run of bodies | 10 | Shards would have to understand payloads. |
| LZ4 over blocks of a cold file | About 15, of the headers alone | A read of one body would take its whole block, and addresses would change their meaning. |

## Tests that changed

`StoredFormsTest` has a second set of payloads for a finalized cluster, and holds the first for one that is not. Two assertions in `EscapedBodyTest` read the body's form from the low bits of the first byte.
