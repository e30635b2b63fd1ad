# A retention truncated by a cursor that was already deleted

- **Found by** an independent model tester of the core.
- **Showed:** under the default `--truncate-consumed`, the only cursor was set past a record and deleted at once. A leader read then returned the record, and the next one `truncated`: 19 of 5,717 trials.
- **Cause:** the leader checked its plan again only against the cursors that it would pass, and none was left. A deletion is the only change that lowers the consumed offset and passes that check.
- **Fix:** the leader computes the consumed offset again from the end of its log. A forced truncation depends on no cursor.
- **Test:** `TestPolicyTruncatesNothingByACursorDeletedAfterItsPlan`.
