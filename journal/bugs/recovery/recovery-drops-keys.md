# A recovery dropped the keys of records that it kept

**Found by** an independent model tester of the operator's tools.

**How it showed.** Two of three nodes were lost, and one table of the third was zeroed. `recover group` kept all 2,000 records and named no loss. The rerun of the import appended 1,099 files again.

**Cause.** The keys of applied entries came only from stored key records. Both rows of a key are usually in one table, and nothing examined the gaps in their sequences.

**Fix.** A gap that an intact replica has applied was pruned, so such a recovery is unchanged. Any other gap is filled from the entries. Records are matched by index and hash, because counting back from
the state's key count fails after a lost entry or an earlier recovery. What remains of a gap belongs to truncated records:

| Evidence | Report |
|---|---|
| The key before it is under 7 days old, or the state counts more recent files and streams than have keys | `lost_key_count` |
| Otherwise, the key after it is over 7 days old, or 250,000 newer records follow | Nothing |
| Neither, or a lost entry or an earlier recovery may explain the gap | `missing_key_count`: "have expired or are lost" |

**Limits.** The last row cannot be decided, because the state has no times for ordinary keys. The second row counts newer records of every class, although only ordinary ones evict a key.

**Cost.** A recovery from lost stores with such gaps reads the applied entries up to twice more.

**Tests.** `logmerge.TestMergeRebuildsTheKeysOfKeptEntries` and `TestMergeTellsLostKeysFromPrunedKeys`.
