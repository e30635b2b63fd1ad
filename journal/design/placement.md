# Placement: copysets, repair and balancing

## Problem

With random placement, a node with 227 replicas in a 300-node cluster has most other nodes as peers: messages do not
batch, heartbeats grow with the cluster, and many combinations of failures take some group's majority. Placement must
also stay even, respect zones, and follow joins and failures without copying much more than necessary.

## Copysets that are not stored

Fixed copysets from permutations of the node list have to be regenerated whenever a node joins or leaves, and need their
own replicated state. Here a copyset is just a set of stores that some group targets. A new group starts at the store
with the fewest replicas. That store forms new copysets until it has 5 of size 3 and 3 of size 5, and then reuses its
emptiest one. Balancing may go to 8 and 4; only a creation or repair that has no other choice goes further.

20,000 groups, one in five with 5 replicas, 3 zones (`go test -v ./internal/placement/allocator`):

| Nodes | Replicas per node | Most peers | Copysets |
|---|---|---|---|
| 12 | 5,666-5,668 | 11 | 28 |
| 30 | 2,266-2,268 | 19 | 69 |
| 300 | 226-228 | 25 | 681 |
| 1,000 | 67-70 | 26 | 2,271 |

The limit of replicas per zone is the lowest at which no store needs more than twice the mean. The plain rule (spread
over as many zones as exist) would put a replica of every group on the first node of a new zone.

## Rebalancing

A move substitutes one store in a copyset if the limits allow it, and otherwise relocates the whole group. Replicas
copied, against the new nodes' even share, with 10,000 groups:

| Growth | Share | Fullest donor only | Also donors adjacent to the receiver's copysets |
|---|---|---|---|
| 300 to 301 | 112 | 331 | 115 |
| 30 to 300 | 30,510 | 59,002 | 55,846 |
| 3 to 30 | 27,000 | 39,245 | 39,401 |

Always taking from the fullest store was the wrong guess: each donor costs the receiver a copyset, so it hit its limit
after 14 moves and then relocated whole groups. Tenfold growth still copies 1.5 to 1.8 times the share, which is the
price of the peer bound.

Removing 30 of 90 stores one by one left a node with 40 peers. Lowering the limits from 9 and 5 to 8 and 4 seemed to fix
it (36), but the next run gave 40 again. The cause was that a repair with all stores at the limit chose by replica count
alone, and so could pick the same store each time. Ranking by the excess gives 30 to 33 peers over 40 runs.

## Moves

The controller sends one step at a time (add learner, promote, remove), each naming the descriptor index that it applies
to, in batches per node. A voter leaves only after its replacement votes. A store catches up at most 512 learners and
512 MiB at once; the count is high so that thousands of small groups repair in seconds, and the bytes keep large ones
from all being half done. A wiped node's replicas all go to the new store at its address, which keeps the copysets.

## Hysteresis

A leadership transfer is an election, so balancing must leave a healthy cluster alone.

- Counts: nothing moves until two stores differ by more than 10% of the mean, or 3. Creation leaves at most 3.
- A store receives nothing for 10 s after it reconnects, then a thirtieth of the mean leader count per second.
- Load: payload bytes plus 2 KiB per record (a guess, not a measurement), smoothed over a minute. A store must exceed
  1.5 times the mean and 32 MiB/s for 3 minutes before it sheds one leader per 10 s, and for 6 minutes before it sheds
  replicas. A move must lower the higher of the two loads, so one dominant group stays where it is.
- Balancing by count skips hot groups; otherwise it would undo balancing by load.

## Cost of the controller

Events queue single groups, and one sweep per second visits all of them to find what silence causes. The first sweep read
each group's descriptor and looked its stores up by ID; a profile of the 1,000-node simulation showed those cache misses
at the top. The sweep then read only the group's own struct, which gave the figures below. It now visits
[cohorts](controller-growth.md).

| `BenchmarkController`, on a busy machine | Idle, per second | New leader, all reports | Snapshot |
|---|---|---|---|
| 300 nodes, 20,000 groups | 8 ms | 0.24 s | 1.9 MiB |
| 1,000 nodes, 200,000 groups | 110 ms | 3.8 s | 18.9 MiB |

Real processes on one busy machine and one disk, 20,000 groups of 3 replicas, one run each:

| Nodes | Creation | `verify` | Repair of a wiped node |
|---|---|---|---|
| 3 | 2.8 s (one group per RPC, 256 callers) | 0.8 s | 11 s (20,000 replicas) |
| 30 | 0.9 s (one RPC) | 0.4 s | 3.0 s (2,000 replicas) |
