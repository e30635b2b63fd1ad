# A delayed command undid a later one

**Found by** two independent model testers of the clients. A cut-off node kept an abandoned `retention set --max-age 1s` and applied it
after `retention set --keep-all`, which truncated confirmed records. In the second case TCP retransmitted the first attempt of a group's
`SetRetention`, `DeleteCursor` or `Fence` 6 s after its retry and a later command had succeeded.

**Cause.** These commands are idempotent, and were retried for that reason. But an idempotent command is harmless only while nothing else
changes the setting. No request said when its call had begun.

**Fix.** A call reads a version from the leader before its first attempt, and every attempt names it.

- A group's state holds the version at which each cursor, and the retention, last changed. An attempt that finds a later change succeeds
  without an effect: that change is its own, or ran during the call, so the command can be ordered just before it. A refusal would
  starve a rewind beside a busy consumer. This is replicated state, so it needs cluster version 4.
- The catalog's version is its offset in the meta group, and each meta replica derives the changes from the records. That needs no new format.
  A superseded attempt is refused. The caller starts again only if no attempt can have taken effect.
- A command that changes nothing still writes an entry, or an abandoned request could follow it. The exception is a cursor's plain advance,
  which idle consumers repeat.
- `Fence(0)` reads the epoch and asks for the next one.

Options that I dropped:

- Bind a request to the leader's term. That stops the late attempt, but not the client's own retry of an attempt that had committed.
- Compare the old value. Keep-all, a limit, and keep-all again is the very case.
- A deadline in the request. It would rely on the client's clock.

**Cost.** One more round trip for each of these commands, a consumer's `SetCursor` included. A single request over HTTP or from a stub
that names no version can still take effect at any time before its answer.

**Test.** `TestDelayedAttemptUndoesNoLaterCommand` repeats or withholds each command's attempts, and sends them after a later command.
