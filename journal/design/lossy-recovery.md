# Recovery after the loss of a majority

**Problem.** A group, or the meta group, has lost its majority for good. Keep what the survivors hold, never mix the
result with replicas or clients of the former group, and survive an interruption at any step.

## A user group

The options were compared by reasoning; only the last was built.

| Option | Drawback |
|---|---|
| Force a new configuration in place | The ID stays, so a returning majority forks the log and pinned clients read reused offsets. |
| Follower read, then restore through the client API | Drops the uncommitted tail, keys and record times; needs a second name; time proportional to the first offset. |
| Copy the log and create two empty voters beside it | The two empty voters can elect each other and overwrite the copy. |
| Copy the log to a new ID as the only voter, then add learners | A group has one voter for a while. |

The single voter refuses appends and commands until there are three, so nothing is acknowledged on one disk. Growth is the
controller's ordinary repair. The former group's membership changes become empty entries, because replaying them on the new
configuration would corrupt it.

The steps are: reserve an ID, copy, move the name. The reservation is only in the controller's memory, so to any later
controller the ID is that of a deleted group, and an interrupted copy is removed by the existing rule. A partial copy's
checkpoint says "deleted", so it is never served. No recovery state is stored.

A replica that is catching up after a snapshot has state that is *ahead* of its log: keys and cursors name records that it
lacks. Copying that state would report lost imports as duplicates. It is clipped to the log, and the same code serves
`--before-offset`.

Wrong guess: the controller's liveness is good enough to choose the new replicas. Within 4 s of a failure it chose dead
nodes and waited 30 s to replace them; the end-to-end test took 38 s. Stores that fail the recovery's own inventory are now
treated as dead at once.

## The meta group

Its ID is fixed, so it cannot get a new one. A new cluster ID would lock out every node that was unreachable during the
recovery, together with its healthy user replicas. Instead each recovery starts a generation, which counts its replica IDs,
terms, indexes, offsets, group IDs and directory versions from generation × 10¹². The existing comparisons then all prefer
it, and the replica tombstone stores the generation on each node.

The catalog is rebuilt from the nodes and not from a surviving meta replica: there may be none, and a stale one could
restore a retention that the user had lifted. The price is a few settings.

"Below `next_group_id` and absent means deleted" would destroy the groups whose nodes were all unreachable. For IDs of
earlier generations the rule is reversed: an unknown group is adopted, and deletions are recorded explicitly.

A trial with 2,000 groups, two of three nodes wiped and the command killed midway recovered all of them. It also showed that
a replacement node which coordinates the recovery was registered without marking its predecessor as lost; the rebuild now
does that.

Not solved: two recoveries in disjoint partitions choose the same generation. Overlapping ones exclude each other with the
reservation that `init` uses.
