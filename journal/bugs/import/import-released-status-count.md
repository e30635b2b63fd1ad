# `import-status` of release 9e0eb49 counts a file with an added ID twice

- **Found by:** an independent model reviewer of the import fixes.
- **Symptom:** Without a manifest, it reports 6 files for 3. The current command, and any run with a manifest, are right.
- **Cause:** It counts each key that has the format of an imported file, and an added ID stores a second one.
- **Not fixed:** Storing the ID without that key corrects the count, but the same command then reports a saved file as `missing` if its
  manifest lists the ID with another path, so `--wait` fails. Both forms of the command, and that release's `backup`, send the same `ListKeys` request.
- **Tests:** `sidelog.TestReleasedImportStatusOfAddedID` expects the wrong count, and requires the right answers with a manifest.
