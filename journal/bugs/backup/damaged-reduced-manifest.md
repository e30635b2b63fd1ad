# A damaged list of unconfirmed copies passed `generation verify`, and stopped `prune`

- **Found by** an independent model tester of the backup fixes.
- **Showed:** after one flipped bit in a `.unconfirmed` file, only `prune --accept-replaced` worked, which removes the intact copies too.
- **Cause:** `Verify` did not read the file, and `planRemoval` failed without it.
- **Fix:** `Verify` reads it, and `prune` keeps that generation whole.
- **Test:** `TestDamagedReducedManifestFailsVerifyAndKeepsItsGenerationWhole`.
