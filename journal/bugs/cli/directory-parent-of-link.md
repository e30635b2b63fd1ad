# `read --output-dir LINK/../DIR` wrote to another directory

- **Found by** an independent model tester of clients and connectors.
- **Showed:** with `current` a link to `releases/7`, `--output-dir current/../out` left `releases/out` empty, replaced a file in `./out`, and exited with 0.
- **Cause:** `filepath.Join` removes `current/..`, while `MkdirAll` and the directory sync got the original path. Backup, certificate, stamp and data directories had the same mistake.
- **Fix:** `resolveDirectoryFlags` and `backup.NewDirectory` resolve the path once, with `localpath.CleanDirectory`.
  `--dir` is refused if the lexical path is another existing directory, which may hold the node's store. `examples/tsdb` still joins its directories lexically.
- **Tests:** `TestDirectoryFlagResolvesLinkBeforeParent`, and the case "the parent of a link is that of its target" in `cmd/sidelog/backup_test.go`.
