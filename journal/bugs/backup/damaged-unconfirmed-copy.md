# `prune` kept a damaged unconfirmed copy, and removed the intact one

- **Found by** an independent model tester of the backup fixes.
- **Showed:** two generations held a lost group, and the later one had a flipped bit. `prune --keep-last 1` kept only that one.
- **Cause:** the check for intact copies ignored reduced generations.
- **Fix:** before it removes an earlier copy of such a group, `prune` verifies the unconfirmed one, and refuses without `--accept-replaced`.
- **Not changed:** the same tester found that a copy from before cluster version 4 whose end is damaged counts as unconfirmed, although its group had lost nothing.
  Neither a record nor a token can show that, so the behaviour stays, and the manual now lists the case.
- **Test:** `TestPruneKeepsTheIntactPredecessorOfADamagedUnconfirmedCopy`.

A second tester found the same loss with `--keep-last 2`, where the unconfirmed copy stays in a whole generation. `prune` now reads the lists of those too; the same test covers it.

An independent model reviewer found that `prune` then refused although an equal intact copy stayed. A predecessor now goes if one copy that stays passes verification and has all of its
records, with equal offsets, times, digests and metadata: `TestPruneRemovesAPredecessorOnlyIfAnIntactCopyOfItsRecordsStays`.
