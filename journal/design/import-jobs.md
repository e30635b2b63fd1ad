# Import jobs

## Problem

An operator could not see or steer an import, except by killing its processes. An urgent import waited behind every queued upload of a
backfill, because admission was first come, first served. `import --rate` limited one process, and HTTP importers not at all.

## Measurements

Three nodes on one disk of a shared, busy machine, so only the ratios count. The urgent job is 24 files of 32 MiB to 12 groups. The backfill
has 200 such files in flight to 200 groups. Each figure is one run of `sidelog import`, in seconds.

| Variant | Alone | Beside the backfill | The same with weight 100 |
|---|---|---|---|
| a8ff57eb | 1.8, 1.7 | 25.5, 24.7 | |
| Jobs share the admission queue | 1.5, 2.5, 2.4, 2.1 | 5.8, 6.2, 10.2, 5.7 | 4.2, 6.6, 21.1, 4.1 |
| Also: started uploads rank within their job, and the weight reaches disks and receive buffers | 1.9, 1.8, 1.4, 1.5 | 7.6, 8.2, 6.5, 6.1 | 5.2, 2.1, 2.6, 2.9 |

The first guess was that the admission queue alone decides. It does not, for two reasons:

- An upload whose client looks slow gives its admission up, and asked for it again in a higher class. After one stall of the machine, dozens of the
  backfill's uploads had started, and all of them ranked above the urgent job: 258 of 410 grants were such repeats, and one run took 21 s. A started
  upload now has eight times its job's weight instead.
- A leader without waiting urgent files admits the backfill, whose followers share the disks of the other leaders. So the offer carries the
  weight, and each node applies it to its disk queue and receive buffers. It is capped at 16 there, because a running upload has timeouts.

The two changes were not timed separately.

Three later runs on a quiet machine (2fcfed8b) had `bench` as the backfill, with 200 imports in flight and truncation. The urgent job ran three times in each, in this order:

| Alone | Weight 100, from 4 s into the backfill | Weight 100, next | Weight 1, last |
|---|---|---|---|
| 1.1, 1.1, 1.3 | 2.5, 3.0, 2.9 | 4.5, 6.3, 5.5 | 10.9, 10.7, 6.1 |

So the target of 3 s holds only at the backfill's start. The cause was not found. A leader admits five large uploads and preempts none, so an urgent file may wait for one of the backfill to end, which the urgent files themselves slow down. A [later trace](imports-on-separate-machines.md#an-urgent-job-beside-a-backfill) confirmed that.

## Where the settings live

| Option | Verdict |
|---|---|
| In each group's log | Exact at every leader, but a job spans up to a million groups, and one that is unavailable could not be told. |
| Gossip between nodes | Needs no meta group, but has no order between two operators, and no point at which a command is done. |
| One versioned value in the catalog, sent with the reports | Chosen. Nodes store it, so it holds without the meta group, and hand it back to a recovered one. |

The node decides, and the sequencer only applies `Append.Refusal` after it has looked for a duplicate. Otherwise the retry of a saved file would be
told that it was refused. A node confirms a version only when no stopped job has an unanswered proposal, which gives `cancel` its meaning. It does
not wait for its own copy to be durable: a stalled disk is a likely reason to pause a job. It reports the synced version separately, and the
command waits until that is current on a majority of every group.

At first a node that was down during a `cancel` accepted the job's records if it won an election before its next report. Now the settings travel with the votes:

| Option | Verdict |
|---|---|
| A node refuses all jobs until it has reached the meta leader | Imports would stop without the meta group. |
| A voter refuses a candidate with an older version | Delays elections, and so small writes, and blocks a group whose longest log is on that candidate. |
| A vote names the version, and the new leader fetches the settings | It must refuse all jobs meanwhile, and for good if the voter dies. |
| The frame of a vote carries the settings if the request named an older version | Chosen. They arrive with the vote or not at all. It costs other frames nothing, and an election's frames about 8 bytes. |

That left one window: a node that cannot reach the meta leader wins an election just before its voter gets the settings, and the former leader
has not yet reported that it lost both followers. Eight runs with that partition did not produce it, so its test scripts the nodes' answers.

| Option | Verdict |
|---|---|
| Followers refuse appends from a leader with older settings | That leader has already accepted the records, and commits them once it has the settings. |
| Each known leader confirms its leadership with a quorum | Wrong for five voters: a second unconfirmed node can answer it, and then complete the other election. |
| Every follower reports its term | Three times the reports in every election, for a rare command. |
| If a node has not confirmed, the command lists the live nodes' replicas whose leader is not a confirmed node | Chosen. Each must be at or below a term whose reported leader has confirmed. A healthy cluster pays nothing, and no frame changes. |

No lease fences a node that cannot reach the meta leader, because imports must continue without the meta group. So the command cannot always
succeed, and says when it has not.

With one of five nodes dead and one link cut, a group can lack a majority that has confirmed, so the command must fail. In 8 of 9 such partitions it
timed out instead, mostly blaming the meta group: the meta leader had changed, its successor began the 20 s again, and the command's 30 s ended first.
The command line now sends its timeout as a deadline, and the wait ends at nine tenths of the remaining time. Counting the 20 s from the stored change
was rejected, because a repeated command needs its own wait.

## The rate

| Option | Verdict |
|---|---|
| A share for each node, adapted to its demand every second | A 64 MiB file needs minutes of one of 300 shares, and demand moves faster than that. Admitting on credit lets a short job through unlimited. |
| Pacing each chunk | Holds an admission, files and connections for the whole slow transfer, and meets the limit on slow uploads. |
| One bucket on the meta leader, paid before admission | Chosen. One call per large file, or ten a second for small ones. Exact in a simulation of 20 uneven nodes. |

A reservation outlives the request that caused it. Otherwise an HTTP client with a short timeout would spend the rate on waits that it abandons, and never send.
An append stream must not block, so its small files are refused and retried instead.

## The counts

Counting in each group's replicated state would be exact, but adds a table to every replica. Summing deltas in the catalog needs
deduplication across failovers of both sides. So each leader counts what it acknowledges, stores that every 5 s, and a listing asks all nodes.
`import-status` remains the exact answer. The rate counts bytes as they arrive: counting commits made a steady 8 MiB/s read as 0 or 17.

No node can tell from records whether an importer has more. Putting the number of remaining files into each append was rejected, because it is per
group and moves with the leader. Instead an importer reports to any one node, every 5 s and at its end, and never waits more than a second for that.
