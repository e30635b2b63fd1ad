# Rebuilds, and zone faults under the full load

## Problem

A rebuild copied one group of 300 MiB at a time, restored 2.4 GiB by reading 9, and created about 1,000 empty replicas a second.

## Changes

| Cause | Change | Rejected |
|---|---|---|
| The copy budget counted whole logs, although a replica fetches only four payloads at a time. | A log costs at most a quarter of the budget. | No byte budget: all groups would finish together, at the end, and the space check needs the sum. |
| Three voters reread their logs before the dead one was removed. | No check for a demoted member that is unreachable. It can repair nothing, and each record has just been verified on its source and on the replacement. | Trusting the copy in every move: a live voter that leaves is still a source for repairs. |
| A step waits for a sync, a move has five steps, and 512 moves ran at once. | 2,048 at once, of which 512 start in each 100 ms. | Waiting for the catch-up inside the promotion: one slow learner would hold its whole batch. |
| A copyset was reused until its receiver had half as many replicas again as the mean. | A 32nd. The limits on copysets still bound the peers. | Spreading a replaced disk's replicas: balancing would copy them back. |

Three local nodes with 20,000 empty groups, one run each on a busy machine:

| Build | Replicas a second | Read from the disk, MiB | CPU time, s |
|---|---|---|---|
| Before | 577 | 1,384 | 119 |
| Without the check | 994 | 0 | 52 |
| And 2,048 at once | 2,326 | 0 | 36 |

The share of a dead node's replicas that its busiest receiver gets, in the allocator with 20,000 groups:

| Nodes | Before | Now |
|---|---|---|
| 9 | 38% of 4 receivers | The same |
| 30 | 45% of 8 | 23% of 9 |
| 300 | 25% of 8 | 10% of 17 |

## The question for separate machines

Nine nodes and the full load saturate one machine before any fault, so its longest wait of 1.7 s in a zone's reboot proves nothing. With one node on each machine:
do planned reboots stay below 250 ms, does a killed zone stay below 1 s, and which share of the link does a rebuild get?

A second question followed from the first runs: is the wait after a death during a reboot that for missed payloads, and does it fall if background fetches yield the link?

## Results

[The manual](../../docs/performance.md#node-failure) has the table. Three further machines ran `bench --addr`, and a script on each node injected its faults at fixed times.

- **Planned reboots** caused 36,000 leadership transfers and no election. The waits above 250 ms came with transfers, half of them while balancing returned leaderships. A transfer takes about five
  commits in a row, at a median of 20 ms each. The same machines had longer waits without any fault.
- **A death during a reboot.** The elections came 0.5 to 2 s after the zone's start. The rest was a few busy groups, which resumed up to 3 s later.
  - **Wrong guess:** that those groups only waited for missed payloads, on a link that they share with imports. A build whose background fetches paused for 0.5 s
    before each chunk beside an urgent one gave 3.2 s and over 11 s, against 3.4 and 4.9 s, and was dropped. With a tenth of the imports, the waits were as long.
  - **Second wrong guess:** that a hot group's entries come one piece of 256 KiB at a time. A local trace had no group with a second full piece, because the load truncates them.
  - That trace showed pieces waiting for up to 280 ms behind those of other groups. The cause of the remaining seconds is not known; trace one hot group on separate machines next.
- **A killed zone** left one group without writes for 8 s in one of four kills. A survivor had lost 4 of its 8 cores and was marked as degraded, so it had probably been left out of that group's uploads.
- **A replaced disk beside unpaced imports** wrote 370 MiB/s, of which the rebuild was a quarter. For 20 s few groups finished, probably because hot groups held the copy budget while they followed their imports.
  The 2.1 bytes read include the scrub, the load's own reads, and imports that were fetched and truncated meanwhile.

## Large groups

Does the change speed up the rebuild of groups of 400 MiB? Six machines with 4 cores, 5,000 small writes/s and a replaced disk with 1.6 to 2.3 GiB, in three alternating rounds:

| Commit | MiB/s | Bytes read per byte restored | p99 during the rebuild, ms | p99 before it, ms |
|---|---|---|---|---|
| The parent of 26eadf33 | 110, 180, 183 | 4.3, 4.4, 4.2 | 122, 55, 71 | 34, 28, 43 |
| 26eadf33 | 218, 182, 371 | 1.2, 1.2, 1.2 | 25, 64, 18 | 26, 56, 71 |

That commit has both the budget and the omitted check, so these runs do not separate them. The ranges of the rates touch.

## The seconds after a zone's start

A temporary build logged every envelope, campaign, piece, fetch and client failure of the groups without a leader, on 9 local nodes. Times count from the start of the zone's processes.

| Time, ms | Before | Cause | Change |
|---|---|---|---|
| 280 | The store is loaded, and its witnesses have confirmed. | | |
| 280 to 920 | The survivors get log queries, and drop their reports. | The starting node dials before its server accepts. The dial that this prompts failed, and the next came after the full backoff of 640 ms. Every restart lost that time. | A prompt resets the backoff. |
| 990 to 1,890 | A survivor's pre-vote arrives before its report, and is discarded. | The next came after a backoff of 0.5 to 4 s, or 0.4 s later for its rank behind the rebooted voter. A leader's second heartbeat could be deferred for 1 s. | A report ends those delays. |

The last write then succeeded after 1.1 s instead of 2.1 s, in one run each on a busy host.

The question for separate machines: do hot groups still resume seconds later there, and what delays the writes of a planned reboot and of a killed zone beside a slow survivor?
