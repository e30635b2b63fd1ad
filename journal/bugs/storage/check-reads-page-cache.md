# `verify` and the check before a removal read the page cache (I13)

**Found** by two independent model testers, of the core and of the fix for [removals](../placement/removal-of-the-last-intact-copy.md).

**Symptom.** One bit of an inline record was flipped on the block devices of the three voters that stay. `verify` passed, and a resize from 5 to 3
destroyed both intact copies. After the next eviction the record was unreadable for good.

**Cause.** `Recount` read the segments through the page cache, which still held the intact pages. Only the scrub evicted them.

**Fix.** `Recount` reads segments with `O_DIRECT`. At a damaged entry it evicts that segment, because the repair ignores an entry that reads as intact.
If that eviction fails, the next check fails again. Evicting before each check was not built: all groups share the segments, so that is quadratic.

| The same mistake elsewhere | Result |
|---|---|
| Entries of format 1, which are in Pebble's tables | `Recount` reads the group's blocks with `O_DIRECT` and without the block cache. |
| `fsck` | It evicts each file before it reads it. |
| Side files in their first 30 s | Not affected. `Verify` always uses `O_DIRECT`. |
| Index rows and other state in Pebble | Left to the scrub. Any block of any table can [lose the store](open-damage.md), so a check of one group proves nothing. The records stay in the segments, where `recover` finds them. |

**Cost.** Each entry that is not next to another of its group costs one read of the device. On a loaded machine, `verify` of 96,000 interleaved
records of 100 bytes in 200 groups took 3 to 5 s instead of 0.3 s.

**Tests.** `TestRecountFindsDamageBelowThePageCache`, `TestDamageOnTheDeviceEvictsTheSegmentFromThePageCache` and `TestFsckReadsCachedFilesFromTheDevice`.

**If direct I/O is refused,** the checks at first read the page cache again, without notice. A notice would have left the check blind, so a read of
a segment or table now evicts its range first, rounded to the 2 MiB of the largest folio, and a side file is always evicted when its check opens it.
Segments are not evicted while `O_DIRECT` is accepted, because the active one serves commits. A file system that accepts the flag and caches anyway,
or that has a cache of its own, therefore still hides damage in segments. `TestChecksReadTheDeviceIfDirectIOIsRefused` counted 0 bytes from the device before.
