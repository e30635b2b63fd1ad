# With timestamps in whole seconds, a moved job whose files share a name got a false conflict

- **Found by** an independent model tester of import fixes.
- **Showed:** on ext4 with 128-byte inodes, `m0/p` was saved and its parent was moved. The unsaved `m1/p` "may have changed", also with `--skip-ambiguous`.
- **Cause:** since f10b2d54 such a moved file is ambiguous, and `isRerun` did not count it as saved. A copied directory had the same effect.
- **Fix:** a job's list is also a rerun if it is one with the files in `STATE_OTHER_SOURCE` counted as saved. Such a file either fails and
  blocks the missing ones, which follow it, or `--skip-ambiguous` declares it saved. An edited file is still a conflict, unless it has [the bytes of a sibling](import-edited-copy-accepted.md).
- **Test:** `sidelog.TestImportRerun/AmbiguousSibling`.
