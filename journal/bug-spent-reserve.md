# At zero free bytes, the reserve can run out (open)

**Found** as a lead by an independent model reviewer of the storage fixes, and repeated on three processes with ext4 volumes of 128 MiB.
A program took all free space every 20 ms. After 1,335 fences, a truncation got 503. Without fences it committed, and freed none of its 20 MB within 10 s.
On volumes that were filled only once, it committed after 1,993 fences, and freed its space.

**Causes.** The ballasts are finite (I15), and two things spend them for good:

- Commands that free nothing, such as fences and cursor moves, use the same ballasts as a truncation.
- A rewrite returns its victim's blocks to the file system, where the other program can take them before the ballast grows back.

**Attempt.** Growing `ballast.rewrite` right after each removal of a segment, with and without a sync of the directory, freed nothing in four runs of that case.

**What a fix needs.** A rewrite must reuse the ballast's file and turn its victim into the next one, so that no block is ever free.
A leader must learn which voters are spending their ballast, and refuse the commands that free nothing. The level `exhausted` does not say that:
it also holds above `--max-disk`, where cursors must move so that retention can free space.

**Remedy.** Stop the other program, and free some of its space.

**Tests**, both expected to fail: `node.TestTruncationCommitsAfterManyFencesAtZeroFreeBytes` and `logstore.TestSharedSegmentsAreFreedWhileAnotherProgramTakesAllFreeSpace`.
