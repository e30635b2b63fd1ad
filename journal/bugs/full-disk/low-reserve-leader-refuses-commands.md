# One leader with a low reserve refused every cursor move and fence

**Found by** an independent model tester of 4b2d828, which caused it.

**How it showed.** All nodes refused appends, and another program took the leader's last bytes. Commands got `disk_full`, although both followers had room for them.

**Cause.** Those space levels shared one leader priority, so the leadership did not move.

**Fix.** A low reserve has a priority of its own, which replaces the special case in `checkReserve`.

**Test.** `node.TestLeaderWithALowReserveHandsOverToAFollowerThatRefusesWrites`.
