# `backup` accepted a group that had lost saved records, and `prune` removed their last copy

**Found by** two independent model testers of the operator's tools.

**How it showed.** A group with 100 saved records was recovered from a replica with 20. The next backup passed without
`--accept-replaced` if the group had ever been restored. It also passed if `--fill-lost` had replaced a saved record by a placeholder.

**Cause.** Any restored group counted as a continuation, and otherwise only the copy's last record was compared.

**Fix.** A group with another ID must have every saved record from its first offset on. It may lack earlier ones only if it descends from
the copy: by its original ID, or by the ID of its restore. A recovery that loses the first records clears both, because that loss
would look like a truncation.

**Cost.** The first backup after a restore or recovery reads the saved inline records twice. A group that was restored from an older
generation, or whose previous copy is damaged, needs `--accept-replaced`.

**Tests.** `backup.TestGenerations` ("a successor is refused unless it was restored or accepted"), which had expected the restore of an
older generation to pass, and `sidelog.TestBackupKeepsRecordsThatARecoveryHasLost`.
