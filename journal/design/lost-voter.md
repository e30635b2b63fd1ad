# A lost voter is not waited for

## Problem

After a reboot a replica [waits for every other voter](../bugs/storage/old-disk-image.md). A power loss that destroyed one of five nodes therefore left the meta
group and every group of that node without a leader. `node mark-lost` needed the meta group, and no replica read its result anyway.

## Rule

A replica omits a member from [the first proof](../bugs/storage/outdated-copy.md#fix) if all of these hold:

1. An operator's declaration that the member is lost has reached this process. It has not connected since, and is not live.
2. The replica's doubt is only a reboot. Evidence of lost writes (copied files, a stamp that is ahead) still needs `recover group`, which changes the group ID.
3. The voters that remain are a quorum.
4. Every remaining member has answered a query that was sent after the declaration.

Its bound is then their newest log, and their highest term plus 2²⁰.

The declaration takes two paths. The command first asks every node whether it reaches the store, and tells them all only if none does. That needs no meta group.
The meta leader also answers a waiting node's report with the stores that the catalog has as lost by an operator's command.

## Safety

The rule only changes when a replica leaves the first stage. **If the waiting store is not an old image, it has forgotten nothing, and Raft's own proof
holds whatever the lost store does.** So only a restored image matters below. Call it B, and the lost store C.

Let C be stopped at the declaration. Each entry that was committed by then is on a quorum. If one member of that quorum is neither lost nor restored, it still has the entry,
or a log of a later term that contains it, and reports that by 4. B then votes for no log without it. C completes no quorum later, and every other candidate or leader has
reported its term. **A record is lost only if every voter that acknowledged it is lost or was restored.** No wait could have saved it.

That assumes that B knows the latest configuration. An independent tester broke the claim on real disk images: D replaced A after B's image, and only C
would have reported that. With D down, A and B elected a leader in their old configuration. B now also asks a later replica from which it gets a query, which is all
that a rebooted D sends. If D stays down, A and B cannot tell that it exists, so the manual says to start every other node first after a restore.

| Case | Result |
|---|---|
| A group of 5 | One lost and one restored voter lose nothing, because three had each record. |
| The declaration reaches only some nodes, or the command is interrupted | No node relies on another's declaration. The others keep waiting, until the catalog or a repeated command tells them. |
| A node restarts | The declaration is in memory only. A bound that it gave is stored like any other; otherwise the replica waits again. |
| A full disk | Nothing new is written. Entering a term uses the reserve, as in any election. |
| Release a8ff57eb, cluster version 4 | No frame or stored field is new. Such a node refuses the call, and keeps waiting. |
| C returns | Its first connection ends the declaration. It is an ordinary lagging voter. |
| C still runs | The command is refused if a waiting node awaits C and any node reaches it. |
| C runs behind a partition from all nodes or returns, and B is an image | The declaration was false. C may have led a term that only B knew. The added 2²⁰ keeps it from sharing a term with the new leader, and from overwriting later records. Its replica halts at the first append that contradicts a committed entry, and may serve follower reads of the lost records until then. If C resumes as a leader in the moment between the reports and the election, it can also complete a quorum of 5 with B's forgotten acknowledgement. |

The last row is the limit. It takes a restored image and a false declaration, whereas `--trust-disk` fails with the image alone.

A test with ext4 images showed that the halt is needed. Raft answers an append below its commit index with that index, and compares nothing. C so acknowledged
later records that it never stored, while B, which C's handshake had exposed, restarted as a new store. Those records had one copy. The group is now unavailable instead, until `recover group`.

## Options

| Option | Why not |
|---|---|
| Store the declaration | An image would restore one that C's return has ended. It also needs space, and cluster version 5, which cannot be activated without the meta group. |
| Gossip it | A node that never meets the returned C would spread an outdated one for ever. |
| Use the reports that have arrived already (the first draft) | In a group of 5, C can commit with B's forgotten acknowledgement after those reports, and only then die. |
| Omit every store that the catalog has as lost | An empty directory at its address marks it too, although its disk may only be unmounted. |
| Fence C for good | The manual promises that a node which was taken for lost becomes active again. |

## Tests

`simulation/scenario_lost_voter_test.go` has a scenario for each condition, and a random one that restores, reboots, declares and restarts. Each condition has a mutant.
`cmd/sidelog/lost_node_test.go` runs the command on real processes.

## Nodes that keep waiting

The command said nothing if a rebooted voter's group had no remaining majority, or within 3 s of a node's start. It asked before the declaration, and only for evidence of lost writes.
Each node now answers the declaration with the waits that remain, once they can be overdue.

The first version then exited with 1 (101717a2). Scripts of the release continue with `recover group` in exactly that case, so the exit code says only that the mark is stored, and the output names the nodes.
