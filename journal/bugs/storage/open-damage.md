# Open: damage that costs more than it touched (I13)

A model reader of the history listed these. None gives a wrong answer. No code was tried for the first two, and each has a test that is expected to fail.

| Fault | Cause | A fix needs | Test |
|---|---|---|---|
| Two adjacent frames after the checkpoint, other than the last two, lose the store. | A summary has one copy, in the next frame. | A copy in another file, kept until the checkpoint | `TestTwoAdjacentDamagedFramesLoseNoStore` |
| Two altered bytes or a bad block in a table or the MANIFEST lose the store. So does damage to a WAL whose segments are gone. | Only [one byte](flipped-index-bits.md) of a table or MANIFEST is corrected. | Parity or a second copy, also on a full disk | `TestTwoAlteredBytesOfTheManifestLoseNoStore` |
| A record without an intact copy stops a new replica until it is truncated. | A log cannot hold a hole. | [A new entry type](../../design/remaining-damage-faults.md#not-fixed-a-rebuild-past-an-applied-entry-without-an-intact-copy) | `TestRebuildPassesARecordWithoutAnIntactCopy`, `TestRebuildPassesASideFileWithoutAnIntactCopy` |

## Why the first two lose the store

A store may vote under its ID only if it has every vote and entry that it has acknowledged (I7).

- **Two frames.** Both copies of the first frame's summary are gone. It may have held a vote or an entry of any group that has written nothing since. A history with that write and
  one without it leave the same intact bytes, so no start can tell which replicas have forgotten something. The peers cannot prove it either, unless every one of them answers.
- **Two bytes.** A block of n bytes has about 32,000 n² alterations of two bytes, and a checksum of 32 bits. For a table's block of 16 KiB, about 2,000 of them fit the checksum,
  so a correction would be a guess. A short MANIFEST record has fewer, but a match no longer proves that only two bytes were altered: at 100 bytes, 7% of arbitrary damage has one.

Another copy would move the limit to three faults, at the cost of a write in each commit. The lost store keeps its files, so the fault costs availability and no record.
Three real nodes, with the damage at different positions, and then `recover meta` and `recover group --all`:

| Damage | Lost stores | Acknowledged records read back |
|---|---|---|
| 8 KiB of frames after a crash | 2, and 3 | 300 of 300 |
| Two bytes of the MANIFEST | 3 | 3,000 of 3,000 |
| Two bytes of a table's first block | 2, and 3 | 3,000 of 3,000 |
| Two bytes near a table's end | 3 | 3,000 of 3,000 |

## An attempt at the third, which was not merged

After 30 failed reads of an applied entry, the leader sent a substitute with its index, term and totals, unless it was a membership change.
A follower took it only if the state from its snapshot already covered that index. Reads and `verify` reported the substitute as damaged.

| Case, in the in-process cluster | Result |
|---|---|
| One inline entry, a new replica | It caught up. That record gave `damaged`, and the others were readable. |
| The same, and then the node's status | 0 damaged entries, because the repair found the stored substitute intact. |
| The same, and then a preview of `recover` from that replica | It reported the record as kept. |
| One of the two old copies only had a read error, which ended | The substitute was never repaired. |
| Two adjacent entries | Still stopped. No replica knows the totals between them. |
| A voter that lags and needs no snapshot | Still stopped. Its state lacks the entry's keys, producers and commands. |
| A side file | Still stopped. I4 forbids an entry without its payload. |

So the replica counted as having a record that it lacks. To prevent that, the scrub, the repair, the salvage and the merge must each treat a substitute
as damage, while the apply after a restart must pass it. The last three cases would remain: they need guessed totals, a state transfer that keeps the log,
and an exception to I4. A mistake in any of these loses data or gives a wrong answer, whereas the stop does neither.
