# One reserve for each volume

## Problem

Five ballasts had grown from five bugs. Each had its own file of code and its own ways to grow and shrink, and the order of their release was in three further files.
No page showed that a rewrite borrows the very bytes that its checkpoint [needs](../bugs/full-disk/rewrite-waits-for-its-own-ballast.md).

## What was merged

`disk/reserve.go` now sizes, fills and releases them all, on one type of file with one way to grow and one to shrink. A side volume gets the same reserve, whose
rewrite and compaction parts are empty because it has no main store.

## Why it is still five files

These reasons come from the earlier entries and from reading. I built no single-file version.

| Ballast | Why it cannot be a range of one file |
|---|---|
| `ballast.rewrite` | It is renamed to a segment, and a freed segment is renamed to it. That keeps its blocks from another program, and a file cannot be split. |
| `ballast.inodes` | It holds inodes, not blocks. |
| `ballast` | An unlink frees it where a truncation needs space for its own transaction, and frees enough at once for XFS to create a file. |
| `ballast.compaction` and `ballast.start` | One file could hold both, but the boundary would have to survive a restart. Each file's size is that state for free. A compaction that does not fit would otherwise spend the room of commits. |

Release a8ff57eb also reads these names, and must find its reserve if an upgrade is undone on a full disk.

## Why there are still two budgets for missed entries

They share the type `sharedReserve`, and differ on purpose. Records may take half of the spare start ballast, because they free nothing and stay.
Deferred commands may take three quarters of all room for commits, because they become garbage at once. One budget of the smaller size
[stops groups](../bugs/full-disk/deferred-cursor-moves-spend-ballasts.md) that recover today, and one of the larger size lets records take the room of the rewrite.
