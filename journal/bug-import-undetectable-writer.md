# An import can save a file whose writer has paused (open)

- **Found by:** a model review of the project's journal and history.
- **Symptom:** If the writer is on another host, belongs to another user or reopens the file, and pauses for `--settle-time`, the first
  part is saved with exit code 0.
- **Cause:** Linux grants a lease only to the owner or root, and only for local writers. Without one, the first half of a file and a
  complete file with those bytes look the same in every way that a reader can observe.
- **Fix:** None is possible without a statement by the producer, which the columns `size` and `sha256` are. Refusing every file without a
  lease would refuse all complete files on NFS, and still miss a writer that reopens. A rerun of the job, and `import-status`, report the
  grown file as a conflict.
- **Test:** `sidelog.TestImportRefusesFileOfUndetectableWriter`, which is expected to fail.
