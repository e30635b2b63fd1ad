# A delayed command undid a later one

**Found by** two independent model testers of the clients. A cut-off node kept an abandoned `retention set --max-age 1s` and applied it
after `retention set --keep-all`, which truncated confirmed records. In the second case TCP retransmitted the first attempt of a group's
`SetRetention`, `DeleteCursor` or `Fence` 6 s after its retry and a later command had succeeded.

**Cause.** These commands are idempotent, and were retried for that reason. But an idempotent command is harmless only while nothing else
changes the setting. No request said when its call had begun.

**Fix.** A call reads a version from the leader before its first attempt, and every attempt names it.

- A group's state holds the version at which each cursor, and the retention, last changed. This is replicated, so it needs cluster version 4.
- The catalog's version is its offset in the meta group, and each meta replica derives the changes from the records. That needs no new format.
- An attempt that finds a later change is refused, unless the setting has its value. The caller starts again only if no attempt can have taken effect.
- A command that changes nothing still writes an entry, or an abandoned request could follow it.
- `Fence(0)` reads the epoch and asks for the next one.

Options that failed, or that I dropped:

- Let a superseded group command succeed without an effect, ordered just before the other change (6e7fe97). An independent model reviewer
  showed that the other change can be an earlier command that timed out: `group set --keep-all` then exited with 0, and the records were dropped.
- Write no entry for a cursor's advance that changes nothing (6e7fe97). The same reviewer showed a delayed deletion follow it.
- Bind a request to the leader's term. That stops the late attempt, but not the client's own retry of an attempt that had committed.
- Compare the old value. Keep-all, a limit, and keep-all again is the very case.
- A deadline in the request. It would rely on the client's clock.

**Cost.** One more round trip for each of these commands, a consumer's `SetCursor` included, and a small entry for a repeated one. A single request over HTTP or from a stub
that names no version can still take effect at any time before its answer.

**Test.** `TestDelayedAttemptUndoesNoLaterCommand` repeats or withholds each command's attempts, and sends them after a later command,
or between that command's read of the version and its own attempt.
