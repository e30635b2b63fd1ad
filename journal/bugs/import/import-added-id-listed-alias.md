# An ID for a moved file saved it again if another file of its name had none

- **Found by:** an independent model reviewer of the import fixes.
- **Symptom:** Release 9e0eb49 saved `m0/part` and `m1/part`. The second was moved, and saved again when only it got an ID.
- **Cause:** The client removed the alias `part` before the check, because a listed file had that name. Only the alias finds such a record.
- **Fix:** The alias is removed after the check, and only if each record that it finds belongs to a listed file.
- **Cost:** Such a file is hashed before its upload if the group knows the alias.
- **Tests:** `sidelog.TestImportAddsIDToMovedFileOfRelease`.
