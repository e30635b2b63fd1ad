# An import can save a file whose writer has paused (open)

- **Found by:** a model review of the project's journal and history.
- **Symptom:** If the writer is on another host, belongs to another user or reopens the file, and pauses for `--settle-time`, the first
  part is saved with exit code 0.
- **Cause:** Linux grants a lease only to the owner or root, and only for local writers. Without one, the first half of a file and a
  complete file with those bytes look the same in every way that a reader can observe.
- **Fix:** None is possible without a statement by the producer, which the columns `size` and `sha256` are. Refusing every file without a
  lease would refuse all complete files on NFS, and still miss a writer that reopens. A rerun of the job, and `import-status`, report the
  grown file as a conflict.
- **Proof:** Let one producer write the bytes X, close the file and exit. Let another do the same, and start a process after the import that appends Y.
  Until the import ends, the file, its times, locks, leases, events and every process table are equal in both histories, so any importer gives both
  the same answer. The manual requires "saved" for the first. A longer `--settle-time` only needs a longer pause.
- **Rejected:** Searching `/proc/*/fd` for a writer that keeps the file open. It shows only processes of the importer's user, so it adds only such
  a writer of another user's file, and costs a scan of all descriptors for each check. `inotify` reports no descriptor that is already open.
- **Test:** `sidelog.TestImportRefusesFileOfUndetectableWriter`, which is expected to fail.
