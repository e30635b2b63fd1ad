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

[The earlier figures](figures-before-the-final-code.md#node-failure) have the table. Three further machines ran `bench --addr`, and a script on each node injected its faults at fixed times.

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

At first a report also ended the delay of a survivor that had voted. Queries continue during an election, so each one restarted it and discarded the votes that slow disks were storing.
In the simulation with 5 voters and commits of 6 s on the rebooted ones, three seeds needed 6, 12 and 24 s, against 6 s each before. A survivor that has voted since its last leader now keeps its delay: 6 s each.

The question for separate machines: do hot groups still resume seconds later there, and what delays the writes of a planned reboot and of a killed zone beside a slow survivor?

On 9 machines with 8 cores, under the full load, the elections then ended 0.5 to 1.2 s after the start. **Every later group waited for a missed payload**, so the first "wrong guess" above was right after all.

- The restarted node counted the dead one as live for 1.4 s, so its fetches were not urgent until then. They now are while another voter has no session. No run separates that gain from the next point.
- Copysets give most of a dead node's groups the same rebooted voter. It lacked 270 to 980 MiB, because a group without a quorum cannot commit the truncation that would have spared the fetch.
  Its scheduler's counters showed urgent fetches at 200 to 370 MiB/s and imports at 30 to 50, on links that carry 215 to 446. So the link is the limit: about 0.6 s plus the missed bytes at its rate.
- Not tried: entries without their payloads, which would break I4, and smaller groups first, which does not help the last one.

| Imports | Commit | Last write that had waited, after each of three zones' starts, s |
|---|---|---|
| 100 MiB/s | 3299f106 | 2.4, 2.1, 2.8 |
| 100 MiB/s | 70cbe984 | 1.7, 1.2, 1.6 |
| Unpaced, traced | 51058171 | 2.5, 3.3, 2.7 |
| Unpaced, traced, two runs | c9f60719 | Over 4.8 three times; 3.9 to over 5, with 10,593 failed writes |
| Unpaced | 70cbe984 | 2.3, 1.3; 3.4 without a reservation |

The unpaced rows differ by their backlogs, which depend on the placement of each run.

**Planned reboots** had longest waits of 184, 206 and 245 ms on hosts that took at most 1.4 cores, and 240 to 905 ms when one lost 4.2. The load alone then reached 350 ms.

**A killed zone** took 0.65 to 0.73 s. Beside a survivor that was stopped for 90 of 127 ms, it took 0.77 to 0.96 s. Beside one that lost 3.8 cores, a few groups waited up to 2.7 s in one of three kills, which had no trace.
The wait of 8 s did not recur. A survivor that uploads have omitted must fetch their payloads first, as above, but no trace has shown that.

**A replaced disk** received its 4 GiB at 167 MiB/s beside unpaced imports, and 6 GiB at 147 MiB/s beside 100 MiB/s, where plain TCP gave it 407. Copysets left it two sources, and in the second run
the hosts took 2.7 cores of each. Less the load's own reads, the nodes read 1.3 and 1.0 bytes per byte.
