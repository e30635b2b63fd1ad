# A second recovery dropped every record since the first

**Found by** an independent model tester of 48a249f, which caused it.

**How it showed.** `recover group` kept 2 of 503 acknowledged records, although an intact replica had all. Separately, and before that commit too,
the retry of a lost append was a duplicate of the unverified record at its offset.

**Cause.** The first recovery kept a key of a term whose entries were lost, and the new group ran in a lower term. The second one took that key for evidence of an overwrite.

**Fix.** A recovered group starts above every term that its sources name. Evidence at or below the commit index is ignored, which protects groups that were recovered earlier.
The key of a lost entry is kept only if its offset had committed.

**Tests.** `logmerge.TestInheritedKeyOfALaterTermDropsNoCommittedEntry` and `TestKeyOfALostTermDoesNotVouchForTheRecordThatItOverwrote`.
