# A recovery without any list of terms kept an overwritten record

**Found by** a model reviewer of the [salvage](../../design/salvage-of-lost-stores.md#review). It was a known issue.

**How it showed.** In a model of three logs, the only intact entry at an index was one that a later leader had overwritten. The recovery kept it, and said so only afterwards.
If the offsets contradicted each other, it dropped all unverified entries instead, and with them the only copy of the right ones.

**Cause.** Without a list of terms, the same intact entries can stem from a history in which the entry was overwritten, and from one in which it was acknowledged. The merge chose.

**Fix.** It no longer chooses. The recovery fails with `damaged`, names the offsets, and leaves the former group and the lost stores as they are. Another node may still have the list.
`--accept-unverified` gives the former result. `--fill-lost` does not, because placeholders would destroy intact records.

**Cost.** Such a group stays unavailable until an operator decides.

**Test.** `logmerge.TestMergeWithoutTermListsReportsWhatItCannotVerify`.

## With every entry of the later terms lost

**Found by** an independent model tester of the operator's tools: an overwritten record was kept as "not known to be committed". If a checkpoint of the later term was intact, the record even counted as committed.

**Cause.** Only entries and lists of terms counted as evidence of a term, and the newest state's index counted as the commit index of any log.

**Fix.** Checkpoints and the key records of lost stores name committed entries by index and term. If one has a later term than the log, the entries from its index on are dropped, and the earlier ones above the log's own commit index are unverified.
Without such evidence the entry cannot be told from one that was acknowledged, and "not known to be committed" is true. A higher term in a vote shows only an election.

**Tests.** `logmerge.TestMergeDropsEntriesThatALostTermHasOverwritten` and `logstore.TestSalvageFindsATermWhoseEntriesAreLost`.
