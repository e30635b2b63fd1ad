# A rerun without IDs was quadratic in the files of one name that were saved with IDs

- **Found by** an independent model reviewer of the fix for false refusals of remaining manifests, which caused it.
- **Showed:** a rerun of 40,000 files `data/N/part-0` took 31 s of CPU time instead of 5 s.
- **Cause:** `isRerun` scanned the `OtherOffsets` of all files of the name for each file.
- **Fix:** it selects the files with `OtherOffsets` once, and drops adjacent repetitions.
- **Test:** `client.TestRerunCheckOfSharedNameIsLinear`, which measures the CPU time of its thread.
