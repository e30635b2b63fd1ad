# `OrderedAppender` reported a duplicate as a success after a failed append

**Found by** an independent model tester of the core, from reading.

**How it showed.** An append failed with `key_conflict`. The next one, already in flight, repeated an older key and succeeded, in 50 of 50
runs. A caller that resumes after its last success would skip the failed record.

**Cause.** A leader resolves duplicates before it checks `previous_sequence`, and the client accepted every success.

**Fix.** The appender accepts the duplicate of an older key only at the head of its queue. Otherwise it handles the response like
`out_of_order`: the batch is resent, or fails with `conflict`. Imports are unchanged, because they report each file's own state.

**Cost.** 1,000 appends that alternate between duplicates and new records took 7.8 s instead of 1.3 s on a loaded machine. Runs of either kind are no slower.

**Test.** `TestOrderAfterAFailure/Duplicate`.
