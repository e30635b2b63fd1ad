# At cluster version 4, `backup` of 9e0eb49 wrote a generation that it could not read

**Found by** an independent model tester of the operator's tools.

**How it showed.** The first backup after the upgrade succeeded. Every later command of that release failed with "a later release wrote it".

**Cause.** The status had the new field `setting_version`. `backup` stored it as an unknown field, and refuses a manifest that has one.

**Fix.** The status of `ListKeys` omits the field, and `backup` discards unknown fields before it writes a manifest. Record and key files
are not checked for unknown fields, and nodes copy a client's messages field by field.

**Tests.** `sidelog.TestBackupCommandsOfThePreviousRelease` and `backup.TestBackupDiscardsUnknownFields`.
