# A new stream accepted any position

**Found by** an independent model tester of the Go client.

**How it showed.** The first of two pipelined batches was refused and the second was saved. `LookupStream` then reported the whole input as
saved, so a resume skipped the first.

**Cause.** `continueStream` checked nothing if the stream had no record. `append --lines --key` relies on that to continue a run that began
below cluster version 2.

**Fix.** A new stream starts at 0. The exception needs stored evidence: the key of line 1 has the format of cluster version 1, and the key
of the previous line exists.

**Tests.** `TestNewStreamStartsAtPositionZero`.
