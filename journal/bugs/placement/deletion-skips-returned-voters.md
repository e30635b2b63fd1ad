# A forced deletion skipped the seal of a group whose lost voters had returned

- **Found by** an independent model tester of client histories.
- **Showed:** two voters were marked as lost, and restarted during a meta election. After `group delete --force` had succeeded, the group served leader reads and acknowledged an append, in 5 of 10 runs.
  Once, the name had been created again by then.
- **Cause:** the deletion trusted the catalog's state of the stores. A new meta leader registers a returned store only after the same wait that precedes a deletion.
- **Fix:** before it skips the seal, the deletion probes the lost voters. If one answers, it waits for its registration, and then seals the group or removes that replica too.
- **Cost:** such a deletion takes up to 1 s longer.
- **Test:** `TestForcedDeletionNeedsASealWhileALostVoterAnswers`. The tester's script then passed 12 of 12 runs.

A lost voter that accepts connections but cannot open any never registers, so the deletion fails with `unavailable` and names it, until it is stopped or reconnected.
That is intended: on real processes, such a node still served follower reads of the group.
