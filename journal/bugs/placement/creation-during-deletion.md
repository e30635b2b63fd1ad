# A creation during a deletion returned the deleted ID

**Found by** reading. A deletion seals the group in its own log, and then frees the name in the catalog. In between, clients already got
`group_not_found`, and a creation returned the sealed group as the existing one.

**Fix.** The meta leader counts its running deletions. A creation of such a name waits until the deletion has committed or failed.

**Test.** `TestCreationWaitsForADeletionOfTheSameName`.
