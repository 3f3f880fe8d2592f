# `can-stop` let the last good copy go beside missing files

**Fixed.** It lost acknowledged messages.

**Found by** a tester (a model). Two of three nodes started without their cold files, and logged that. `can-stop` allowed the third to stop, its disk was replaced, and 4,679 of 5,000 messages were lost.

**Cause.** Damage had two owners. Storage knew the damaged files, and the stream knew its gaps. A file became gaps only during its evacuation, one file a second.
A pledge asked both owners. `can-stop`, petitions, moves, `status` and the choice of a survivor asked only the stream.

**Fix.** `BodyRepair.health` is the one answer. It counts every body in a damaged file as missing, until `DamagedFiles` has read each and made gaps of the bad ones. A pass of repair begins with that reading.
So the bodies of all missing files are also fetched in one pass. The count travels in the old field, and a node on 0.4.0 that judges `can-stop` refuses too.

| Not taken | Why |
|---|---|
| A flag in `BodyHealth` for "holds a damaged file", as the report proposed | A file stays damaged until it is evacuated. That never ends if one of its bodies has no copy left, and waits while the disk is short of room. Every stop and move of the shard would wait as long. `accept-loss` would still show 0 bodies missing. |
| To read the vital `damagedSegments` in `can-stop` | It is a second rule for one caller, and says nothing of which shard. |

**Tests.** `FullCopyTest`. Without the fix, `can-stop` agreed while the others had 0 of 200 bodies. In the simulator, `CopyWatch` now compares each replica's word with its disk four times a second, amid the faults.
It sees missing and short files, and bodies with no place. It does not see flipped bits, and no seed has a diverged node.

**Cost.** After one failed read, a file's bodies are read once more, and all count as missing for that moment.
