# Four tests that failed rarely

| Test | Cause | Change |
|---|---|---|
| `TestCatalogSurvivesCompaction` | A meta leader serves requests after 2 s, but 15,000 replicas can take longer to report. Creation called such nodes not live. So did moves and `recover group`, with codes that no client retries, and a recovery could choose 3 replicas instead of 5. | The controller marks these refusals, and `leader.update` repeats the change for up to 20 s. |
| `TestUnreadableUnappliedEntriesAreNotReadOneByOne` | The test. A checkpoint follows 256 entries, so at most 44 of its 300 were unapplied, and none if the last batch passed 256: 4 of 400 runs on one core. | 250 entries, all asserted to be unapplied. 600 runs pass. |
| `TestTLSMismatchFailsBeforeTimeout` | Not reproduced in 656 runs on one core. Reservations already excluded each other across processes, but not outgoing connections, if the host's ephemeral range covers the port. | A reservation keeps its TCP port bound. In a namespace with 10 ephemeral ports, connections skipped the one that was bound this way. The test prints the nodes' logs. |
| `TestRecoverMetaOnReplacementNode` | The hang was not reproduced in 350 runs on two cores. | See below. |

Rejected for the first: waiting until every node's liveness is known. After a failover the former leader is often silent, and
every creation would wait 4 s for it although a majority is live.

## Pauses during a recovery

Load alone finds little, because a recovery takes milliseconds. Pausing random nodes for 10 ms to 5 s, only while `recover` runs,
failed 4 of 308 runs. Each time the client had repeated a request whose first attempt went on to succeed.

- Three times the repetition got "has been replaced", and the command failed. It now reports the new ID. It prints no offsets,
  since the group may have accepted appends by then.
- Once it got "does not exist", because the controller had dropped the former group and the catalog did not have the new one yet.
  That state is now `unavailable`.

With both changes 1 of 444 runs failed: the repetition overlapped the first attempt, and found the former replicas removed. The command
now looks for a new ID after any failure with an unknown outcome. The runs were not repeated after that.
