# An ID that was added to a saved file was not stored

- **Found by:** an independent model tester of the clients.
- **Symptom:** A file was imported without an ID and then, as a `duplicate`, with one. Afterwards that ID was saved again from another
  path, took other bytes without `--correct`, and could be changed without a new record.
- **Cause:** Any ID matched the record of its source that had none, and a duplicate wrote nothing.
- **Fix:** From cluster version 4 on, a command stores the ID's key, its name record and the ID by the file's original offset. Other IDs
  no longer find that file; lists without IDs still do. A duplicate append proposes the command itself. The importer asks for it with
  `add_id_at_offset` in the file's turn, which also covers moved and deleted files, and keeps a dry run or a blocked file from storing
  an ID. `import-status` follows the stored ID. A recovery drops the command if it has lost the record. An ID of a job that is listed with
  the path of another saved file is now compared with its own record.
- **Cost:** One request, one Raft entry and three key records for each added ID. That write waits for disk space, and is refused during a restore.
- **Not covered:** Cluster version 3 has no entry for the ID, and an earlier `sidelog import` sends only the check, as its dry run does.
  A refusal would break their documented reruns, so both still report a duplicate. The next run of this release at version 4 stores the ID.
  That duplicate and its exit code 0 are true: the bytes are in the log once. The wrong answer is a later "saved" from another path. That run cannot
  refuse either, because the group's keys are the same as if the ID had never been listed, and a new ID with equal bytes must be saved.
  `upgrade_required` in the first run would contradict the manual of 9e0eb49, by which IDs need version 3 and adding them imports nothing again.
  The only entry of version 3 that stores keys without a record is a restore step. A leader of 9e0eb49 would neither propose it for an ID nor
  read the ID by its original offset, so the answer would depend on the leader's release.
- **Tests:** `sidelog.TestImportJob/StoredID` and `MovedFileID`, `node.TestDuplicateAppendStoresAddedID`, `logmerge.TestMergeDropsAddedIDOfLostRecord`.
  `simulation.TestRandomFaults` repeats every fourth seed with competing IDs.
  `TestImportJob/AddedIDs` had asserted two effects of the bug: a changed ID imported nothing, and a copy with an added ID was ambiguous.
