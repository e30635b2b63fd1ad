# A writer could seal a group during its restore

- **Found by** an independent model tester of clients and connectors.
- **Symptom:** A `write` certificate read `restore.id` with `GetGroup`, and sealed the group with that `restore_id`.
- **Cause:** `authorizeCommand` ignored `restore_id`.
- **Fix:** Every command with `restore_id` needs `admin` on its group.
- **Test:** `server.TestOnlyAnAdminSendsCommandsWithRestoreID`.
