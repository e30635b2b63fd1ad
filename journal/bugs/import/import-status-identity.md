# `import-status` took the record of another file

- **Found by:** two independent model testers.
- **Symptom:** `--wait` succeeded for `p`, which was never imported, because the job had saved `eu/p`. With a copy of a manifest that
  lists `p` and `late/p`, one got the record of the other. A file that had changed since its import counted as saved.
- **Cause:** A file that the machine lacks was matched with any record whose path has the same end, and a source was never compared with
  its record.
- **Fix:** From cluster version 4 on a record holds the relative path of its manifest row, which must be equal like the name, and a version of its
  source: inode, size, modification and change time, or the ETag. A visible source of another version is hashed. Inferring the directory of
  the importer from the stored paths was rejected, since `eu/p` and `p` then still match. Cost: a record from before version 4 is `unknown`
  on a machine that has the manifest elsewhere, unless it has an `id`; and its source is read once where it is visible.
- **Test:** `sidelog.TestImportJob/StatusOfSuffix` and `StatusOfChange`.
