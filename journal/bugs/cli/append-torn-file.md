# `append FILE` saved a mix of two versions

**Found by** an independent model tester of the clients.

**How it showed.** During `snapshot put`, `cp` wrote another version of the same size, and ended before the upload did. The snapshot had parts of both,
and the command exited with 0.

**Cause.** The last read checked only for a present writer and for growth.

**Fix.** It compares the modification time too, as `import` does. With `--lines` a file may grow, so each read checks that the 4 KiB before it are unchanged.
An independent model reviewer had shown a truncated or overwritten file give a line that it never held (`TestLinesOfAFileMayOnlyGrow`).

**Test.** `cli.TestInputFileThatIsRewrittenAtItsSizeIsIncomplete`.
