# `prune` removed the last intact copy of a group's keys, cursors or epoch

- **Found by** a model developer, from a lead that came from reading.
- **Showed** on real processes: two generations had the same record, only the later one had a cursor, and the unconfirmed copy after them was damaged. `prune` removed the later one.
  It also removed the keys of a missing, fully truncated group whose deletion was unconfirmed.
- **Cause:** b0ef695a compared only records, and a copy without records never counted as unconfirmed.
- **Fix:** the copy that stays must also have each unexpired key, have reached the cursors, epoch and seal, and have the same retention and replica count unless it is the later one.
  A copy with a key, cursor, epoch or seal can be unconfirmed. Backups hold no producers.
- **Cost:** beside a damaged unconfirmed copy, `prune` also refuses if a cursor was deleted or rewound, or a key evicted, on purpose. `--accept-replaced` overrides that.
- **Not changed:** `backup` compares a group that still exists with its previous copy only by records.
- **Tests:** `TestPruneRemovesAPredecessorOnlyIfItsStateStays`, `TestPruneIgnoresOnlyTheExpiredKeysOfAPredecessor`, `TestPruneKeepsAnUnconfirmedCopyWithOnlyState`.
