# An HTTP tail from a future time delivered earlier records

**Found by** an independent model tester of earlier leads.

**How it showed.** A tail from a time 6 s ahead delivered a record that was 4 s before that time.

**Cause.** The time chose only the start offset, which was the end of the log.

**Fix.** The tail skips records until the first that is not before the time. At first (f3a3eda) it wrote nothing for them, although they suppressed
its heartbeats, as an independent model reviewer showed. It now writes their empty pages (`TestTailThatSkipsEarlierRecordsIsNotSilent`).

**Tests.** `TestTailFromAFutureTimeStartsAtThatTime`.
