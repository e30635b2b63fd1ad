# A backup and restore resumed a suspended retention

**Found by** an independent model tester of the operator's tools.

**How it showed.** A recovered group had missed `--keep-all`, and had `--truncate-consumed`, [suspended](../recovery/recovery-applies-replaced-retention.md). Its restored copy truncated all records.

**Cause.** The status for a backup omitted `retention_suspended`, which release 9e0eb49 cannot store, and kept the policy.

**Fix.** The node puts the policy in effect into that status: the group's own, with only a limit that refuses appends. So the commands of 9e0eb49 are safe too.
That includes a group that follows a default which truncates nothing, because the target's default may. The suspended policy goes into `LogIdentity`,
for the warning of `restore` and so that the recovered group still matches its copy.

**Rejected.** A refusal in `restore` protects no earlier release. A suspension in the restored group needs a new command.

**Cost.** `status` does not name the restored group. Only `restore` warns, and only for a backup of this release.

**Tests.** `node.TestBackupStatusOfACloneTruncatesNothing` and `sidelog.TestRecoveryThatLosesACursorTruncatesNothingUntilTheRetentionIsSetAgain`.
