# `append --lines` dropped a CR at the end of its input

- **Found by** an independent model tester, as a lead.
- **Symptom:** The input `a\r\nb\r` saved `a` and `b`. The help removes only "its LF or CRLF".
- **Cause:** `bufio.ScanLines` also removes a CR that no LF follows.
- **Fix:** `splitLine` keeps it. The cost is that a `--key` rerun reports a changed input if an earlier release saved that line, or if an LF has followed since.
- **Test:** `cli.TestLineReaderRemovesOnlyLFAndCRLF`.
