# Open: damage that costs more than it touched (I13)

A model reader of the history listed these. None gives a wrong answer. No code was tried for them, and each has a test that is expected to fail.

| Fault | Cause | A fix needs | Test |
|---|---|---|---|
| Two adjacent frames after the checkpoint, other than the last two, lose the store. | A summary has one copy, in the next frame. | A copy in another file, kept until the checkpoint | `TestTwoAdjacentDamagedFramesLoseNoStore` |
| Two altered bytes or a bad block in a table or the MANIFEST lose the store. So does damage to a WAL whose segments are gone. | Only [one byte](bug-flipped-index-bits.md) of a table or MANIFEST is corrected. | Parity or a second copy, also on a full disk | `TestTwoAlteredBytesOfTheManifestLoseNoStore` |
| A record without an intact copy stops a new replica until it is truncated. | A log cannot hold a hole. | [A new entry type](remaining-damage-faults.md#not-fixed-a-rebuild-past-an-applied-entry-without-an-intact-copy) | `TestRebuildPassesARecordWithoutAnIntactCopy` |
