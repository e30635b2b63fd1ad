# A stalled reader of a node's log blocks truncations of the groups that it leads (open)

**Found by** an independent model tester of the core.

**How it showed.** The reader of one node's standard error was stopped, and the pipe filled. No truncation of a group that this node led succeeded in 76 s,
while appends worked and `status` said `HEALTHY`. Release 9e0eb49 does the same.

**Cause.** `auditStart` writes its line before the request may take effect, all log writes are synchronous, and no degradation covers a blocked log.

**No fix was written.** None of the options is both small and sound:

| Option | Objection |
|---|---|
| Queue or drop the line | A crash could hide an executed request, against the [manual](../../../docs/operations/security.md#audit-log). |
| Refuse the request after a timeout | The node keeps leading, so a client that routes by itself returns to it. The line with the result blocks too. |
| Degrade the node | The degradation monitor and the Raft workers write to the same log, so all other lines would first need a queue. |

**Test.** `server.TestTruncationIsAnsweredBesideAStalledLog`, expected to fail. Since the fix, `TestTruncationIsAnsweredInTimeBesideAStalledLog` checks its deadline on virtual time.
