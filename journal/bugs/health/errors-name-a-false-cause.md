# Errors blamed a missing leader or majority although there was one

- **Found by** independent model testers of the core and of clients.
- **Causes and fixes:**
  - A node called every request that it could not route in 4 s "no reachable leader with a majority", and quoted the last follower. It now reports the round's first `unavailable`.
  - After a slow refusal, an entry node that had become the leader ran only reads itself. It now runs a refused write too.
  - An import called every timeout or redirect "no majority of its replicas has elected a reachable leader". It now quotes the timeout, or says that it has reached no leader.
  - The meta leader's own `unavailable`, such as for a group without a leader, came back as "the meta group is unavailable".
- **Tests:** `forward_cause_linux_test.go` and `TestOutageNamesNoElectionThatItHasNotSeen`.
