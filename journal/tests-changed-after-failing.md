# Tests that were changed after they failed

## The problem

A test that is changed to fit the code can hide a bug. So every change to an existing test, checker rule, scenario or simulator limit
between `4a1dab4` and this entry was read again, with one question: is it as strict as before?

## Verdicts

| Change | Verdict |
|---|---|
| The rig cuts and delays a direction, whoever dialled | Stricter. The old proxy let a dialled node's bytes through a cut, so seed 1 had accused a node that still had its majority. No limit or seed changed. `LinkTest` now holds the rig to it. |
| The new rule "no empty receive while a message waits" was dropped | Rightly, but it left a gap. See below. |
| `FairSharingTest`: beside a quiet tenant a flood must get a sixth of capacity, no longer 90% | **Weaker.** It is the documented [price of pacing](fair-sharing.md), and another test holds a lone flood to 95%. It now asks for the fifth that the manual states, within 10%. |
| `JoinTest` ran `nodes drain --wait` instead of waiting | **Was weaker:** it would have passed had `join --replaces` drained nothing. The wait is back, and passes. |
| The load model's test of forged calls went | Signatures are now checked before the gate, so the model cannot express it. `ForgedFloodTest` covers it over HTTP. |
| "No such queue" no longer fails a recording at once | As strict: `ChangeCheck` reports it unless it overlaps a re-creation. |
| Messages sent across a re-creation are excused from the checks of copies | Only the new, re-created queue has any. |
| The wait for health passes over a node that another calls removed | Needed for replacing nodes. A dead member still fails it. |
| `DeadLetterCheck` became `MoveCheck` | Keeps every rule. |
| `DedupTableTest` allows 13 bytes a key, not 60 | Stricter. |
| A test of `MessageIndex` went | With the unused method that it tested. |
| The simulator balances by weight from seed 2,000,000 on | Lower seeds draw the same shapes. No limit changed. |

The rest followed a renamed method, a new field or a new column of output, or gained assertions.

## Empty receives

The promise to include every acknowledged send is made of counts and listings. A receive may pass by a message that another receive has
reserved, and that one may then fail. To wait for it would tie empty receives to other calls' writes, so the behaviour stays. The 16 cases
were not traced, so that cause is still only read from the code.

But the rule would also have caught a real bug: an empty answer from a stream replica that is behind. With the stream's barrier taken out
of an empty receive, all 86 tests of the queue module passed. `ViewTest` now has one that fails.

## What reading the product's changes found

- **Nodes with different numbers of loops could not keep their links.** Two loops of the larger node dial the same loop of the smaller,
  which took each new connection as its way back and parted the other, if its ID was the higher. Messages were dropped each time. A test
  with two loops against one lost its third message. Now only a connection from the loop of the same number is a way back.
- **A shard's notes of repeated attempts had no bound.** Two changes met: a router repeats a call that a shard refuses as busy, and a shard
  notes each repeated receive for 60 s. So a busy shard could hold a minute of receives. That was reasoned, not seen in a heap. Receives
  are no longer noted past 4,096 entries. Visibility changes always are, since a late one could shorten a lease.
