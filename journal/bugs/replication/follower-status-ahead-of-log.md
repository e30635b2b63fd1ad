# A follower reported a status that its group never had

- **Found by** an independent model tester of clients.
- **Showed:** a follower that caught up past a truncation answered `next_offset: 3` with a cursor and a snapshot at 30, and a later epoch.
- **Cause:** a Raft snapshot carries the sender's current state with its truncation point, so the state is ahead of the applied records.
- **Fix:** `GetGroup` answers `unavailable` until the records reach the state. Records stay readable, so `read --follower` takes the first offset from a page.
  `FindRoute` used `GetGroup`, and so already denied a replica whose state was behind a truncation; it now reads the view itself.
  The chaos check for lagging voters reads a page too, because a status would wait for the catch-up and hide the lag.
- **Test:** `TestFollowerThatCatchesUpReportsNoCursorPastItsEnd`.
