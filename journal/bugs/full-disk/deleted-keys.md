# A deleted group's keys were not freed on a full disk (I15)

**Found** by an independent model tester who followed a caveat in [freeing-space](../../design/freeing-space.md).

**Symptom.** On volumes that another program had filled, the deletion of a group with 240,000 keys left all 39 MiB of tables, and appends stayed refused.

**Cause.** The keys share their tables with those of a live group, so a flush and a compaction must write before anything is freed. Neither had a ballast.

**Fix.** `ballast.compaction` is as large as the tables and twice the WAL, up to 24 memtables or a sixteenth of the disk. Flushes may take it in steps, and
compactions may while the Compactor runs one to free space. It grows only from space above the reserve, except that it takes back what it has released.

| Option | Result |
|---|---|
| Lend the rewrite ballast | Not built. It had 4 MiB where the live keys need about 8, and a compaction that failed would hand it to the filling program. |
| Excise the group's range | Not built. A table's file stays until all of its ranges are gone. |
| A ballast that only compactions use | The first version hung: the output took the last step, and the MANIFEST edit waited for space. That write may use it too. |

**Cost.** That much less of the file system is usable. It does not count against `--max-disk`. The file needs format 4.

**Limit.** On a disk of less than 384 memtables, a compaction whose live output exceeds a sixteenth of the disk still needs free space.

**Test.** `TestDeletedKeysAreFreedOnAFullDisk`.
