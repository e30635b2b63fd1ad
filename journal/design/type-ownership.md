# Splitting the largest types

Three types had grown a method for everything in their packages. The files were small, but any method could touch any
field, so no file said who owned its state.

| Type | Methods before | After | Parts that own state now |
|---|---|---|---|
| `node.Node` | 181 | 58 | `lifecycle`, `workerList`, `workerPool`, `storeReader`, `appender`, `recordReader`, `copyService`, `formerStores`, `scrubber`, `entryRepairer`, `fileRepairer`, `keyPruner`, `pieceReader`, `healthMonitor`, `clockMonitor`, `clusterRecord`, `settings`, `revocations`, `registry`; `identity.Confirmations` |
| `control.Controller` | 136 | 68 | `storeTable`, `groupTable`, `healthTracker`, `verificationState`, `clusterVersions`, `actionQueue`, `reconcileQueue`, `predecessorTable` |
| `replica.replica` | 175 | 131 | `payloadFetches`, `gateState`, `barrierQueue`, `catchUpList`, `keyReader`, `memberList`, `leaderLoad` |

The counts are of declared methods. A part with exported methods is embedded, so its methods are still promoted to the
owner, and no caller in another package changed. Forwarding methods would have added about 50 one-line functions.

## How a part reaches its owner

| Option | Used for | Reason |
|---|---|---|
| Fields that name each dependency | `node`, `control` | There is one instance, and the struct lists all that the part can touch. `parts.go` shows the order of creation. |
| Parameters | `replica` | A back pointer would cost 8 bytes per part in each of 20,000 replicas. |
| The whole `*replica` as a parameter | The gate, catch-ups, the start of fetches and key reads | They need the log, Raft and the host. Their fields have one owner, but the dependency is not narrow. |

The split adds no field to `replica` or `leaderState` (280 bytes before and after). `BenchmarkAppend` makes 114
allocations per append with 200 groups and 244 with 20,000, before and after. Its times were within the noise.

## What stays whole

Applying, halting, snapshots and elections each change the log, Raft and the applied state together. A type for each
would hold few fields and take the replica in every method. The same holds for the controller's membership changes and
recoveries, which edit both tables and the next mutation. A worker still holds the whole `Node`, because it adapts it to
`replica.Host`.

## Boundaries

- Outside `raftgroup`, only `logstore` imports `raftpb`, in 3 files (11 files in 4 packages before). It stores entries and
  lies below `raftgroup`. The others use the alias `logstore.RaftEntry`, and the linter rejects a new import.
- `storage/identity` decides whether a directory is a copy and which peers have confirmed it. The history of sync
  positions stays in `logstore`, because each commit writes it, and the handshake that exchanges them in `transport`.
- A scan of the syntax tree for methods named like queries that assign to their receiver found 62. Most fill a cache or an
  accumulator. Those that start transfers or pings, add a store or change a decision's input now have a verb.
