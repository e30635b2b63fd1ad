# `..` behind a symbolic link imported another file

- **Found by:** an independent model tester of the importer.
- **Symptom:** With `latest` linked to `night2/manifests`, the row `../data/p` of `latest/night.csv` saved `data/p` instead of
  `night2/data/p`, with exit code 0.
- **Cause:** `filepath.Join`, `Dir` and `Abs` remove `LINK/..` lexically. The same mistake was in the walk of a listed directory, the
  stored `listed_path`, the detection of a file that is listed twice, and `import-status`.
- **Fix:** `internal/localpath` resolves a link before `..`. Leaving paths uncleaned was not enough, because `filepath.WalkDir` cleans
  the paths that it reports.
- **Test:** `sidelog.TestImportListing/ParentOfLink`.
