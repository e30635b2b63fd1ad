# `consume.py` did not sync its output directory's parent

- **Found by:** a model developer, who reproduced a lead.
- **Symptom:** The cursor advanced although a power loss could still remove the new output directory. The missing sync was observed; no power loss was run.
- **Cause:** Only the files and the directory itself were synced.
- **Fix:** The parent is synced at every start, before the first cursor write.
- **Cost:** One `fsync`.
- **Tests:** `python.TestConsumerSyncsParentDirectoryBeforeCursor`.
