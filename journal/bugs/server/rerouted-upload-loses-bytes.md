# A rerouted chunked upload could be saved without some of its bytes

- **Found by** an independent model tester, from reading.
- **Symptom:** The leader's syncs stalled during a chunked HTTP upload. In a build whose first read after the 256 KiB prefix began 12 s late,
  302,144 bytes were acknowledged and 301,144 saved. An unchanged build needs that goroutine to be descheduled at the same point; that was not shown.
- **Cause:** The attempt failed while its reading goroutine was between the check of its context and the read. `isConsumed` was still false,
  so the request went to the next leader, and the late read took bytes from it. A chunked body has no size that reveals this.
- **Fix:** Each attempt has an `attemptReader`. Either its first read precedes the attempt's end, which forbids rerouting, or every read fails.
  With the same delay, all 302,144 bytes were saved. `streamedBody` already did this for forwarded requests.
- **Test:** `server.TestLateReadOfFailedAttemptLeavesBodyUnread`.
