# `import-status` called a changed object saved if its store did not answer

- **Found by** an independent model tester of backup fixes.
- **Showed:** the store closed one connection right after accepting it, and a changed object was `saved`, about once in 100 commands.
- **Cause:** a failed `HEAD` request skipped the comparison, unless its error was on a list. That list had been incomplete three times.
  A failed refresh of `--wait` likewise kept the object's earlier version.
- **Fix:** the list is inverted. Only missing credentials and a permanent response such as 403 skip the comparison. Any other failure gives `unknown`.
- **Also fixed, from reading:** `--wait` exited with 0 if its timeout or a signal ended the listing before its final scan of all groups.
- **Cost:** a machine that has credentials and no route to the store reports `unknown`, where it reported `saved`.
- **Tests:** `cli.TestStatusOfObjectIsUnknownWithoutResponse` and `TestStatusWaitFailsWithoutFinalScan`.
