# `import-status --wait` listed once and hid the error

- **Found by:** two independent model testers.
- **Symptom:** It waited until its timeout for a saved job whose directory was created after its start, or whose prefix could not be
  listed at that time, and called the prefix missing.
- **Cause:** The manifest was expanded only at the start, and the matcher ignored the error of a listing.
- **Fix:** Each scan lists again, with a pause of four times the duration of the listing. An error makes the entry `unknown` and is
  printed. A directory that is deleted meanwhile keeps its last listing. The last scan covers all groups, so one that was recovered
  meanwhile is noticed.
- **Test:** `sidelog.TestImportJob/StatusRelists` and `StatusOfPrefix`.
