# A tsdb replica accepted the directory of another database

- **Found by** an independent model tester of clients and examples.
- **Showed:** restarted with another `--database`, a replica added both databases, and its next snapshot replaced the true records in the log.
- **Cause:** the store checked each range by its name, so another root counted as a new range. Point keys name no database.
- **Fix:** the store records its database, and a replica refuses another. A store of an earlier release must already have the root range.
- **Tests:** `TestReplicaRefusesTheStoreOfAnotherDatabase`, `TestStoreOfAnEarlierReleaseBelongsToTheDatabaseOfItsRanges`.

An independent model reviewer noticed that a store of release 9e0eb49 also has its child ranges, and so accepted one as its database. A range whose parent is in the store is now refused;
the second test covers it.
