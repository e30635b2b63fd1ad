# Readiness, trusted disks and stamps

## `/readyz` was 200 before a rebooted node voted

A rolling reboot that waited only for `/readyz` stopped the next node while the previous one's replicas still waited for that node's log.
Their groups then had no leader until it returned.

| Option | Result |
|---|---|
| Ready once no replica is unconfirmed | Misses a plain restart that lags, and blocks a cold start that waits for each node in turn |
| Ask the meta leader, as `safe-to-stop` does | Needs the meta group, and an unauthenticated request would start work on every node |
| A log query from every replica to every voter | Exact, and four more messages per replica for what the leader's heartbeat already says |
| **Chosen:** each loaded replica compares its applied index with the commit index that its leader sends | No new message |

Decisions within that:

- **The answer is latched.** Otherwise one lagging group would take all of its nodes out of a load balancer at once.
- **A down node excuses a replica only 5 s after the start.** The failure detector suspects a peer after 1 s, and a first handshake syncs on both sides, so an early suspicion may be a slow disk.
- **A group without a leader stops counting after 15 s without progress.** A removed replica or a damaged log would otherwise keep all its nodes unready for ever, and a further stop makes such a group no worse.
  A replica that lags a working leader never stops counting, nor does one whose node is stalled or cannot be dialed. No vote depends on these timers.
- **`?serving` keeps the former meaning.** The fault tests must inject their next fault while replicas lag. Earlier releases ignore the parameter, so one harness starts both.

Three nodes with 20,000 idle groups, on a machine with a load average near 50: a node served after 0.6 to 1.3 s, and was ready after 4.9 to 6.4 s (restart),
5.1 to 9.3 s (reboot) and 4.5 s (all three after a kill). Seven starts, none of which needed the 15 s.

## An empty node without a meta leader

It was ready after 5 s, so a rollout onto empty disks continued during a slow failover.

| Option | Result |
|---|---|
| Wait while every meta voter answers | A cold start stops at an empty node if the meta group needs an operator |
| Wait while every known node answers | A node that has left the cluster stays known, so most clusters would never wait |
| **Chosen:** the latter, and at least 30 s | A cold start takes 30 s more for each empty disk. The answer is not latched, so a meta leader can withdraw it. |

## `--trust-disk`

The flag replaces the mount ID with a constant, so it needs no new stored field, and removing it reads as one reboot.
It had to replace the removal of `is_copy` from `store.json` too. Clearing that at every start would let a detected restore of files vote after its second start.
So only the start that adds the flag clears it. Storing why a store became a copy was the alternative, and would have left no way out for a moved directory whose other voter is gone.

## The stamp's device

Another `st_dev` counted as another volume, and the systemd unit set `--stamp-dir`. Two partitions, logical volumes or Btrfs subvolumes of one disk differ in `st_dev`, and one image restores both.
The check now follows sysfs to whole disks, and counts a file system that hides them as shared. Two disks of one virtual machine look independent from inside, so the unit no longer sets the flag.

## Two disks at new addresses

Each moved store dialed the other's former address, and needs its log since it counts as a copy. Accepting the address in a probe, if the store is unreachable at its known one, was enough for meta replicas:
the search for the meta leader already follows other nodes' hints. The first two tests therefore passed without the search that was written for them. A third, with moved nodes outside a meta group that is down, needs it.

## A full follower was charged twice

A snapshot's state can be ahead of its base, so its fetch stores and charges the keys of retained entries, and those entries were charged for them again.
A second guess, that entries which the leader repeats during a slow sync are charged again, did not show with syncs of 0.7 s, so nothing was added for it.
