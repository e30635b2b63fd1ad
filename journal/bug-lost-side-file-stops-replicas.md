# A side file without an intact copy stopped new replicas

**Found by** a model reader of the history, with [the same fault for inline records](bug-open-damage.md), which stays open.

**How it showed.** One of three nodes was lost, and one side file was damaged on both others. The new replica stayed a learner without any later record.

**Cause.** A replica took an entry only with its payload (I4), and no source had one.

**Fix.** After four failed fetches, the replica asks only the leader and the live members. If each answers that it has no intact copy, and the entry has committed,
the replica stores it with a missing, damaged file (`replica/lost_payload.go`). That equals a file that vanished after its link, which reads, `verify`, the repair and
the check before a voter's removal already handle. The writer still blocks such a file of an uncommitted entry. No format or frame changes.

**Where the stop remains.** Below cluster version 4, because an earlier meta leader removes voters without a check. In a recovered group that has not reached
its voters, because the former copies, which may be intact, go without a check once it has. A second recovery reads them.

**Cost.** I4 has an exception. The lost member stays listed as a learner, and its store is kept, until the file is repaired or truncated.

**Tests.** `node.TestRebuildPassesASideFileWithoutAnIntactCopy`, `node.TestLaggingVoterPassesASideFileWhoseIntactCopyIsUnreachable`,
`node.TestRecoveredGroupGrowsOnlyWithIntactSideFiles`.

**On four processes**, the new replica had no record after 45 s. Now it votes within 15 s and serves the later record, and `verify` counts its missing file.
When the lost node returned, its copy repaired the three others, and it then left the group.
