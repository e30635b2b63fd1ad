# Journal

Why sidelog is built as it is: each problem, the options with their measurements, and what failed. An entry describes the code of its
time. The [manual](../README.md#documentation) describes the present.

- `design/` has one file for each design decision. Add a new one to the list below.
- `bugs/AREA/` has one file for each bug, named after its symptom: the cause, the fix and its test.

## Bugs

| Area | Subject |
|---|---|
| [backup](bugs/backup/) | Backups, restores and pruning |
| [cli](bugs/cli/) | The commands: input, output and flags |
| [client](bugs/client/) | The Go client: retries, order and idempotency keys |
| [examples](bugs/examples/) | The example applications |
| [full-disk](bugs/full-disk/) | Full disks and the reserve |
| [health](bugs/health/) | Health reports, degraded nodes and `verify` |
| [import](bugs/import/) | Imports: identity, corrections, manifests and S3 |
| [placement](bugs/placement/) | Creation, deletion, repair, decommissioning and the meta group |
| [recovery](bugs/recovery/) | Recovery after the loss of a majority, the meta group or a store |
| [replication](bugs/replication/) | Raft, catch-up, commands and retention |
| [security](bugs/security/) | Certificates, roles and the audit log |
| [server](bugs/server/) | gRPC, HTTP, forwarding and memory limits |
| [storage](bugs/storage/) | Crashes, damage and outdated disks |
| [tests](bugs/tests/) | Tests that failed intermittently |

## Design

### Write path and storage

- [Log store: what is written for each append](design/log-store.md)
- [The main store: Pebble or a segment log](design/main-store.md)
- [The segment log](design/segment-log.md)
- [Side-file ownership](design/side-file-ownership.md)
- [Small side files](design/small-side-files.md)
- [Link instead of copy](design/link-instead-of-copy.md)
- [Replay of young small records](design/replay-of-young-records.md)
- [What retention may drop, and what a size counts](design/retention-and-snapshots.md)
- [Freeing space without free space (I15), and leaving stalled sources](design/freeing-space.md)
- [One reserve for each volume](design/one-reserve.md)
- [Starting, rebuilding and giving up on full or broken disks](design/full-disk-start.md)
- [Which store does this directory hold?](design/directory-identity.md)
- [A second volume for the side files](design/side-volume.md)
- [Readiness, trusted disks and stamps](design/readiness-and-trust.md)
- [A clean stop as proof](design/clean-stop.md)
- [Rebuilds, and zone faults under the full load](design/rebuilds-and-zone-faults.md)
- [Maintenance and hosts](design/maintenance.md)

### Damage and recovery

- [An altered last frame could elect a log without an acknowledged record (I13)](design/altered-last-frame.md)
- [An altered MANIFEST edit](design/altered-manifest.md)
- [Damage in the main store stays local](design/damage-storage.md)
- [Repair of damaged entries (I13)](design/entry-repair.md)
- [Entry validation and halted replicas (I14)](design/entry-validation.md)
- [Faults that the work on damage left open (I13 to I15)](design/remaining-damage-faults.md)
- [Review of damage handling against Raft's safety argument](design/repair-review.md)
- [Recovery after the loss of a majority](design/lossy-recovery.md)
- [A lost voter is not waited for](design/lost-voter.md)
- [Recovering from lost stores](design/salvage-of-lost-stores.md)
- [Backup generations, and restore with keys and times](design/backup-generations.md)
- [Backups, verification and creation with a million groups](design/million-groups.md)
- [A fifth of the growth target on 60 machines](design/sixty-machines.md)
- [Backup and restore on the public client](design/backup-offsets.md)

### Replication

- [One boundary around Raft](design/raft-boundary.md)
- [A Raft core of our own](design/raft-core.md)
- [Time that a majority agrees on](design/agreed-time.md)
- [Ticks, heartbeats and elections for 20,000 replicas](design/quiescence-and-elections.md)
- [Raft snapshots: old configuration, current state](design/snapshots.md)
- [Streamed snapshots and the key index](design/streamed-snapshots.md)
- [Catch-up and other reads beside the workers](design/catch-up.md)
- [Catch-up of many groups](design/catch-up-of-many-groups.md)
- [Idempotent producers without a clock](design/idempotent-producers.md)
- [Keyed appends to one group](design/keyed-appends.md), and [the key filter](design/key-filter.md)
- [Conditional appends](design/conditional-appends.md)
- [The cluster version](design/cluster-version.md)
- [Ending cluster versions 1 to 3](design/minimum-cluster-version.md)
- [Idle nodes with many replicas](design/density.md)
- [Splitting the largest types](design/type-ownership.md)

### Scheduling and memory

- [Admission of inline bytes and downloads](design/admission.md)
- [One tick for small writes](design/append-tick.md)
- [A flat replica, and fewer rounds per tick](design/flat-replica.md)
- [What limits the small write](design/small-write-limits.md)
- [Disk scheduler](design/disk-scheduler.md)
- [One scheduler](design/one-scheduler.md)
- [Time division of the disk](design/time-division.md)
- [The full load's tail](design/full-load-tail.md)
- [Trading goodput for latency on the disk](design/low-latency-mode.md)
- [One memory budget](design/memory-budget.md)
- [Shedding load in the client and in the node](design/overload.md)
- [Fewer wake-ups and envelopes per small write](design/worker-pool.md)
- [CPU per small write, outside the main store](design/small-write-cpu.md)
- [Hand-offs, entries and collections per small write](design/small-write-hand-offs.md)
- [The cost of a small write](design/small-write-path.md)
- [Side-file throughput](design/side-file-throughput.md)

### Network

- [Peer transport](design/peer-transport.md)
- [Payload transfer](design/payload-transfer.md)
- [Payload connections, long paths and the slowest follower](design/payload-connections.md)
- [Imports on separate machines, urgent jobs and CPU time](design/imports-on-separate-machines.md)
- [Transfers: the ceiling, quorums, slow clients and slow followers](design/transfer-isolation.md)
- [Pacing the link](design/link-pacing.md)
- [Windows on idle, noisy and long links](design/link-windows.md)
- [Idle links, long links and returning followers](design/idle-and-long-links.md)

### Placement and health

- [Nearby reads and manual placement](design/nearby-reads-and-manual-placement.md)
- [The meta group](design/meta-group.md)
- [Placement: copysets, repair and balancing](design/placement.md)
- [Placement by disk use and load](design/load-placement.md)
- [Zone spread through drains and failures](design/zone-spread.md)
- [The controller at a million groups](design/controller-growth.md)
- [Routes without the meta leader](design/routes.md)
- [Creation and deletion by name](design/creation-and-deletion-by-name.md)
- [Which cluster, store and group a request means (I11)](design/identity.md)
- [Degraded nodes](design/degraded-nodes.md)
- [One definition of a healthy replica](design/replica-health.md)
- [A new meta leader says "not known yet"](design/unknown-health.md)
- [One overview for the operator](design/operator-overview.md)

### API, clients and security

- [The server front end: one port, streams and flow control](design/server-front-end.md)
- [Forwarding: any node serves any request](design/forwarding.md)
- [Pages, tails, ranges and start times](design/http-reads.md)
- [Client batching and failover](design/client-batching.md)
- [No connection outlives what it relied on](design/connection-lifetime.md)
- [Consumers, the audit log and revocation](design/roles-and-revocation.md)
- [Leads on the command line that the manual covers](design/refuted-cli-leads.md)
- [tsdb does not resume a retention that a recovery has suspended](design/tsdb-suspended-retention.md)

### Imports

- [Import jobs](design/import-jobs.md)
- [Alternative import designs](design/import-alternatives.md)
- [The client plans an import with the shared rule](design/import-client-planning.md)
- [The import command: repeated flags, job directories, overrides and the remaining manifest](design/import-command-overrides.md)
- [Import identity as one pure function](design/import-identity-rule.md)
- [What makes two imported files, or two lines, the same](design/import-identity.md)
- [The leader's side of import identity](design/import-index.md)
- [An import that can be left alone](design/import-unattended.md)

### Measurements

- [Baseline](design/baseline.md)
- [What the benchmark counts](design/benchmark-accounting.md)
- [Full figures of 43764c7, 684be75 and 99022a9](design/full-figures.md)
- [Figures of each release](design/round-figures.md)
- [Figures before the final code](design/figures-before-the-final-code.md)
- [Operation costs](design/operation-costs.md)
- [Bottlenecks on separate machines](design/separate-machines.md)
- [The scheduler and degraded nodes on 300 machines](design/three-hundred-nodes.md)
- [Where the main job's time goes](design/where-the-time-goes.md)
- [Slow corners](design/slow-corners.md)
- [Three reported stalls](design/unexplained-stalls.md)
- [Emulated links and degraded-node faults in the benchmark](design/emulated-links.md)

### Testing

- [Simulation](design/simulation.md)
- [Checking the guarantees on real processes](design/chaos.md)
- [The fault layer and the log store's crash tests](design/fault-layer.md)
- [Testing damage on all nodes at once](design/damage-testing.md)
- [The independent check of the promises](design/promise-check.md)
- [The checks of the release](design/release-checks.md)
- [Four tests that failed rarely](design/rare-failures.md)
- [One driver and one checker for the test harnesses](design/test-harnesses.md)
- [Ports and process lifetime of local clusters](design/local-clusters.md)
- [Tests by subject, under one limit on parallelism](design/tests-by-subject.md)
- [Review: one append and one import, guided by the architecture page](design/architecture-review.md)
- [Package layout, and the size of the source](design/package-layout.md)
