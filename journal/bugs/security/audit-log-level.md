# `--log-level warn` turned off the audit log

**Found by** an independent model tester of the operator's tools.

**How it showed.** A truncation and a deletion left no audit line on any node.

**Cause.** Audit lines have the level `info`, and passed the node's filter.

**Fix.** They go straight to the log's handler.

**Test.** `server.TestAuditLinesIgnoreTheLogLevel`.
