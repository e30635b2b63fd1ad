# A creation after an interrupted deletion returned the deleted ID

**Found by** an independent model tester of client histories. The client of a deletion disconnected. A leader read said "deleted", a creation
then succeeded with the same ID, and the next append failed.

**Cause.** A creation waited only for the deletions that were running on this meta leader. The seal outlives the call and the leader.

**Fix.** A deletion commits `has_deletion_attempt` in the catalog before it sends the seal. A creation of such a group needs an answer from the
group's leader ([late deletion](late-deletion.md)). If the group is sealed, it waits until a report frees the name, and creates a new group.

**Cost.** After any attempted deletion, even a refused one, a creation of that name fails while the group has no leader. It needs cluster version 4.

**Test.** `TestCreationReplacesGroupSealedByInterruptedDeletion`.
