# A replica that was blocked on a missing side file prevented a failover

**Found by** an independent model reviewer of [the fix that introduced the block](../storage/missing-file-at-link.md) (c6ae687).

**Symptom.** One follower was down, a staged file was removed on the other, and the leader was killed before the repair. After the first follower's return,
two of three nodes elected no leader until the blocked one was restarted. `recover group` still ran after 80 s.

**Cause.** Votes and a recovery's barrier wait behind the blocked write. Only a leader or a copy of the file ended the block, and neither existed.
`recover` has no default timeout, because copying a log reports no progress.

**Fix.** The replica drops the blocked entry and all later ones, discards the messages that waited for them, and restarts Raft from its log (`dropBlockedEntries`).
It never acknowledged those entries. It does so after 10 s with a live quorum and no leader, and at once when a recovery reads or retires it.
A replica that may have been rolled back is no longer confirmed by entries that it could still drop.
A recovery fails if a replica's pending writes take more than 20 s for any other reason. No format or frame changes.

**Cost.** Such a failover takes 10 s longer. A crash during the drop [left the entry without its file](../storage/crash-during-drop-of-blocked-entry.md) until a later fix.

`verify` [did not count the file of a blocked write](../health/verify-omits-blocked-file.md) until a later fix.

**Tests**, in package `node`:

- `TestReplicaBlockedOnAMissingFileAllowsAFailover`
- `TestReplicaStoresADroppedEntryAgainIfItsLeaderReturns`
- `TestCloneOfAReplicaBlockedOnAMissingFileKeepsItsStoredRecords`
- `TestReadCopyTimesOutOnAStalledWrite`
- `TestBlockedEntryDoesNotConfirmARolledBackReplica`, which fails if only the change to the confirmation is left out
- `TestEntryIsOverwrittenIfEveryCopyIsMissingAtItsLink`, which no longer restarts the blocked nodes

**On real processes**, the reviewer's case is writable after 10 to 11 s (3 runs). With both other replicas lost, `recover group` keeps all 6 acknowledged records in 1.4 s.
