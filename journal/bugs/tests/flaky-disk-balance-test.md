# `TestUnequalDisksFillEvenly` failed in 3 of 40 runs

**Cause.** The simulation is seeded, but four loops ran in the order of a map: the choice of a group to move, the choice of a leadership to
transfer, and the simulation's batches and reports. Each run therefore made other moves. Balancing bounds only the fullest node, at 10 points
above the cluster's utilization, so the spread between the fullest and the emptiest varied from 0.15 to 0.26, against the test's 0.2.

**Fix.** All four have a fixed order. The seed and the limit are unchanged, and every run now ends with the same 512 moves and a spread of 0.18.
The limit is a property of this run and no promise: a large disk can stay emptier than that.
