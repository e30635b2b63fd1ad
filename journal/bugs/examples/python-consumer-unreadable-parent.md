# `consume.py` failed if the parent of its output directory was not readable

- **Found by:** an independent model reviewer of the import fixes.
- **Symptom:** Below a parent of mode 0711, the consumer exited with `Permission denied`.
- **Cause:** The `fsync` of the parent needs to open it for reading.
- **Fix:** Without that permission, the consumer calls `sync`.
- **Cost:** In that case, one flush of all file systems at the start.
- **Tests:** `python.TestConsumerSyncsUnreadableParentDirectory`.
