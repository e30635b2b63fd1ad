# Open: truncated records stay on disk while their batch has a retained one

**Found** by an independent model tester of storage. 320 groups got one batch of 1 MB each, and were truncated to its last record. 318 MiB stayed beside 320,000 live bytes.

**Cause.** A truncation drops whole entries. It subtracts the skipped records of the first retained entry from the size, but the segment keeps that entry.
So each group can keep up to one entry of dropped bytes, until its next truncation passes that entry.

**Not fixed.** No code was tried. The entry would have to be replaced by a shorter one, and the system relies on entries of one index and term being identical:

- A follower that lacks the entry gets it before the truncation, and would serve the emptied records until then. So would a lagging replica that is repaired from it.
- `verify` compares hashes of the entries, and `recover` takes an entry from any copy.
- A later truncation in the same entry computes its size from the records' bytes.

A sound fix needs an entry field that names the removed records and their size, and a rule for each of these readers. A mistake there gives wrong answers, which is worse than the space.

**Test.** `TestTruncatedRecordsOfARetainedBatchAreFreed` is expected to fail.
