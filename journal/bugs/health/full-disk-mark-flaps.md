# The `full-disk` mark flaps in a full cluster

**Symptom.** One run with disks of 1 GiB had 97,000 leadership transfers, and marks that lasted 0.2 s.

**Cause**, as reproduced in the detector's model. When all disks alternate at the limit, one node is often the only full one, and marks itself. Once
several are marked, the marks are retracted, which bypasses the hold time. With a random state every 200 ms for 5 minutes, each of 3 nodes was marked
109 to 121 times, and each of 6 nodes 81 to 93 times.

**Fix.** A node reports its symptom to its peers for 30 s after its disk was last full. Each node is then marked at most once in that test. Holding the
evidence itself would have doubled the time until a single full node returns. The cost: in a small cluster, another node's fault is marked up to 30 s
later. The run with real disks was not repeated.
