# `snapshot get` did not sync the directory

- **Found by:** a model review of the code.
- **Symptom:** None was observed. A power loss after exit code 0 could have brought back the former file, or none.
- **Cause:** The file was synced and renamed, and the rename was not made durable.
- **Fix:** `localfile.WriteDurably`, which `--remaining` uses too.
- **Test:** `localfile.TestDurableWriteSurvivesPowerLoss`.
