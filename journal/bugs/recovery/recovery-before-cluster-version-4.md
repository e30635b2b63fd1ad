# A recovery during an upgrade did not protect the records of returning nodes

**Found by** an independent model reviewer of the recovery fixes.

**How it showed.** Two voters failed during an upgrade with a record that the third lacked, and were marked as lost. `recover group` succeeded.
They returned intact, and destroyed their replicas. The trigger was an unrelated node that was down, or decommissioned and still running the previous binary.

**Cause.** The catalog records what a recovery has kept only from cluster version 4 on. The recovery waited 8 s for a rising version, and then ran at
version 3. It did not wait at all if a decommissioned node ran the previous binary.

**Fix.** `recover group --accept-data-loss` requires cluster version 4, and its error names the nodes to upgrade, start or mark as lost. Raising the version needs
only the meta group, as the recovery does. A silent store without an address cannot be named, and is marked as lost automatically.

**Cost.** A group that loses its majority during an upgrade stays unavailable until the upgrade is finished, which rules out a downgrade.

**Tests.** `sidelog.TestRecoverGroupRequiresTheEndOfAnUpgrade` and `control.TestRecoveryVersionErrorNamesTheStoresThatLimitTheVersion`.
