# A doubtful keyed retry fails although its key has not expired

- **Found by** an independent model tester of the core. It is a regression of 5e0b861a, which is kept because the old bug appended twice.
- **Symptom:** The leader was killed before it read a keyed append. While the client was paused, 1,100 producers appended 220,000 keyless
  records. The retry ended with `producer_expired` and the outcome `unknown`, in 3 of 3 runs.
- **Cause:** `attemptBound.advance` bounds the number of newer keys by the number of newer offsets, because no response carries a key count.
- **Not fixed, and not attempted.** The refusal would need the offset from which the group still has every key. The answer is safe, and a new call with the key succeeds.
- **Test:** `client.TestAppend/ExpiredKey`, expected to fail.
