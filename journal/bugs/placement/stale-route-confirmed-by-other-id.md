# A lookup that found another ID confirmed a stale route

- **Found by** an independent model tester of client histories.
- **Showed:** only a node that had missed a group's re-creation was up when `append` started. Once the others returned, it failed with the definite "was deleted".
- **Cause:** any answer of the meta group cleared the handle's `isIDUnconfirmed`, even one with the successor's ID.
- **Fix:** only the same ID, or the name's absence, clears it. The call fails with `unavailable`, and says to open the group again.
- **Test:** `TestLookupOfAnotherIDDoesNotConfirmAStaleRoute`.
