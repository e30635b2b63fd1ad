# Groups waited needlessly after a reboot

An independent model tester of the storage fixes found four regressions of [the fix for old copies](../storage/outdated-copy.md) and
[disk images](../storage/old-disk-image.md), and left leads to three more faults. All rows but the last two were repeated on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| One of five nodes is down, and two others reboot. A new group of five has no leader. | Only a handshake told a rebooted store that a peer had never held the group, and the founder that was down had made none. | The meta leader's confirmed answers name the next group ID. Later groups of that generation need no bound. The handshake's field is removed. |
| A node has rebooted at any time. Its learner of a later group never starts while a voter is down. An independent model tester of the core found this. | That field also suppressed the queries to the leader, and so the second proof. | Without the field, every voter is asked. |
| A node reboots during the upgrade, and its group later moves. After a plain restart it waits for a new voter that is down. | Format 3 cannot hold a replica's confirmation, and nothing stored it after the switch. | The first tick in format 4 stores it. |
| A rebooted node has its bound and is killed while it catches up. With the third voter down, it and the leader elect nobody. | The bound was only in memory. | The main store holds it until the replica has caught up. |
| All nodes reboot, and the longest log ends with a damaged entry. The group has no leader, and `recover group` retries forever. | The command took two withheld votes for a quorum, although they go only to the longest log. | It waits only if that log can campaign. |
| `safe-to-stop` and a voter's removal could count a replica that withholds its vote. | `health.Inventory` asked only the leader, which may not have noticed the restart yet. | Such a voter counts as behind. |
| The simulation checked no vote and no acknowledgement of a store after its start from a copy. | The checks skipped the store. | They skip only what it sent before that start. |

## Waits that must remain

Each has a history with the same disks in which the rebooted store has forgotten an acknowledged record. An election would give that record's offset to another.

| Case | The other history |
|---|---|
| One voter of three reboots, and another has lost its disk. | Those two had committed a record. The new, empty store is no witness. |
| The longest log cannot campaign, and the others have rebooted. | One of them had acknowledged its last entries. |
| The rebooted store has the longest reachable log, and a voter of three is down. | It and that voter had a still longer one. With every voter up, it is elected. |

`status` and the log name the awaited node and the removal of `is_copy`. On real processes, that step ended the first two waits.
`--stamp-dir` avoids all three.

## Cost

One more small write for each replica that is behind its bound. A group that is created before a rebooted founder has had its first answer from the meta leader, or below cluster version 4, still needs a bound.

## Tests

`TestNewGroupElectsWithRebootedFoundersWhileAnotherIsDown` and `TestStatusNamesTheVoterThatARebootedNodeAwaits` on real processes;
`node.TestRebootedNodeJoinsALaterGroupWhileAVoterIsDown`, `TestUnusedGroupIDsCoverOneGenerationAndOneReboot` and `TestRebootBelowVersion4WaitsForEveryVoterAndStoresNothingNew`;
`simulation.TestCopyThatRestartsBehindItsBound*` and `TestCopyWithTheLongestLogIsElected`;
`placement.TestRecoveryWaitsForWithheldVotesOnlyIfTheNewestLogCanCampaign`; `health.TestInventoryVerdicts`.
