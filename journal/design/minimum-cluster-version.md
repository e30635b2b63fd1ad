# Ending cluster versions 1 to 3

## The problem

Release a8ff57eb could run at four cluster versions. Every feature since the first release had a gate, a fallback behind it, and often
a bug in that fallback: 13 known issues existed only below version 4, and each fix of one added a special case. The worst was the
confirmation of a possibly outdated store, which had a second protocol (handshakes, pre-votes as reports, an "uncertain end") for
formats that could store no bound.

## Options

| Option | Result |
|---|---|
| Keep the gates, and fix the 13 issues | Several have no fix, because format 3 cannot store the evidence and 9e0eb49 does not send it. |
| Only raise `store.json` at the start | Tried on a running 9e0eb49 cluster. One restarted node reported version 4, the old meta leader adopted it and refused both old nodes, and `group create` failed. |
| Refuse old directories, and require a8ff57eb first | Simplest, but breaks the rule that every release opens all earlier data. |
| **Migrate at the start, after a preflight** | Chosen. A user of 9e0eb49 rolls through a8ff57eb, or stops the cluster once. |

## Decisions

**One write.** The migration replaces `store.json` and nothing else. Every reader of old entries, frames and key records stays, so
nothing is copied and the ballast is enough room. It runs before a lost store is set aside, so that no code has to write an old record.

**Decide before that write.** Two pieces of evidence do not survive it. The new revision of `store.json` would hide a restore of that
file by one revision, and the first commit hides how the old log ended. The migration therefore opens the main store read-only, and stores its verdict as `is_copy`.

**Only a clean stop is proof.** a8ff57eb looked for invalid bytes after the last frame. That misses a zeroed or truncated end, which was a known
loss. The new rule asks for the opposite: the final checkpoint of a clean stop, and no segment after it. Only 9e0eb49 and later write
that checkpoint, so directories of the first two releases always wait for the other voters. That costs nothing if all nodes start,
and it replaced the scan for nonzero bytes. `confirmed_by` is ignored, which ends the loss through a copy that 9e0eb49 had confirmed.

**The catalog starts without a version.** Starting it at 4 looked natural. But then a cluster that stays at 4 never commits a version, and a
meta leader of a8ff57eb would replay the log to version 1. The controller's first sweep commits at least 4 instead.

**Where old peers are refused.** The first attempt made `probe` fail for a node below version 4. That was wrong in two ways. Callers use a
probe as evidence that a node is silent, so a forced deletion went ahead beside a running voter; an existing test caught it. And a meta
leader would have refused for ever a node of a8ff57eb that had missed the activation. Now a probe only describes a node. The search for the
meta leader, joining, adoption and the peer handshake refuse it.

**Every unfinished restore refuses other commands**, whichever release began it. The flag `is_exclusive` is still written for a leader of a8ff57eb.

## Checks

- The four fixtures start on a disk with zero free bytes, with a power loss before every file operation. Each image opens with the same
  entries, and one with the old `store.json` has no other changed file than ballasts and the temporary record.
  Format 1 has one ballast, so if another program takes its room between two starts, the second fails until space is freed.
- On real processes: the stopped upgrade from all three releases, the refusal beside each of them, a migrated and an empty node beside a running
  9e0eb49 cluster, and a rolling upgrade from a8ff57eb under load from both clients.
- By hand, with TLS and three nodes on one machine: the refusal took 54 ms, and 1,000 records were readable 1.1 s after all nodes had started.

One slip is worth a note. Merging `followsTail = false` and the call of `findHeader` into one assignment changed their order, so a read
error behind the log's end stopped the start. `TestUnreadablePageCostsOnlyItsEntries` caught it.
