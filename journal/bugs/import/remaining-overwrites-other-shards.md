# `import --remaining` overwrote the inputs of other shards, and could be imported itself

- **Found by** an independent model tester of clients, who reviewed 939fcb38.
- **Symptom:** With `--shard 0/2`, `--remaining` replaced the shared manifest with that shard's rows, or overwrote a file of shard 1/2.
  `import g absent --remaining absent` saved its own manifest as the record. Each exited with 0.
- **Cause:** The check saw only this shard's entries, and only files that existed.
- **Fix:** It covers all shards and missing files, and refuses a `--manifest` with rows of other shards. A listed file that turns out to be
  the remaining manifest, as through a link, fails.
- **Test:** `sidelog.TestImportRemainingKeepsInputsOfOtherShardsAndIsNeverImported`.
