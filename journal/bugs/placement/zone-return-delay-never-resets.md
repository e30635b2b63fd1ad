# The wait before replicas return to a zone never shrank

- **Found by** reading the code; a model developer reproduced it in the controller's simulation.
- **Showed:** a node was full twice, hours apart. The second time, the zone violation lasted twice as long, and from the seventh it would last an hour.
- **Cause:** [the wait](full-zone-keeps-replicas.md) doubled with each outage for as long as the meta leader stayed.
- **Fix:** it starts at a minute again if the node has kept its replicas for three hours after the last wait.
- **Not changed:** the wait also holds back balancing by count, which would refill a node without inodes just as a return does.
- **Test:** `TestReturnToAZoneIsNotDelayedByItsOldOutages`.
