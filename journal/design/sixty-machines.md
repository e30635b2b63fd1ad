# A fifth of the growth target on 60 machines

## The question for separate machines

One machine holds 1,000,000 groups only while they are idle, and carries the small writes and imports only with 20,000 groups on a few nodes. No run has had all three.
Does a node at the target's density (11,300 replicas, 3,300 small writes/s and 18 MiB/s of imports, with TLS) stay inside the latency bound? Does it while a whole zone hands over
a third of all leaderships and reboots, while 3,000 clients start, and while a destroyed node's replicas are rebuilt? 60 nodes with 4 cores in 3 zones have that density at a fifth of the target,
and each still has dozens of peers. They cannot show what only the meta leader's load at 300 nodes would. Nine machines rehearse the scripts first.

The same machines then repeat the comparison of [imports on 30 machines](imports-on-separate-machines.md#thirty-machines), which had only two runs on starved hosts.
