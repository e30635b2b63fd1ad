# `backup` left out a listed group whose replicas answered `group_not_found`

**Found by** an independent model reviewer of the recovery fixes.

**How it showed.** A displaced group held the only copy of a record. `backup` added a complete generation without it.

**Cause.** `backup` took a replica's answer for a deletion, although the catalog still resolved the name.

**Fix.** Only the catalog's answer counts. A deletion that is under way gets 3 s to reach it; after that the group makes the generation partial.

**Test.** `backup.TestBackupFailsForAListedGroupThatAnswersNotFound`.
