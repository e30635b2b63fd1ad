# A clean stop as proof: modelled, and not built

## Problem

A node that dies while a zone reboots leaves its groups without a leader until [`node mark-lost`](lost-voter.md). The rebooted nodes had stopped
cleanly, so they could have left proof that their disks are current.

No other voter can hold that proof alone. An image of the stopped disk can start, commit with the second voter, be restored again, and then
show the same proof to the third. Any two starts must meet a common node, and in a group of 3 with one voter down, that is a node outside the group.
**A cluster of three nodes therefore cannot have this proof.**

## The protocol that the model accepts

1. At a clean stop, the store gives a new token to its witnesses, which keep it in memory. Only after all have answered does it store the token.
2. A witness forgets a token when it is asked about it.
3. A start first stores that it has begun. The token proves only the disk's next start.
4. That start is proved if a majority of the witnesses had the token, and a voter of the group has seen no start that the disk lacks.
5. A start on the same mount asks a majority of the witnesses before it votes, whatever they answer.
6. Any other start waits until **every** voter has durably seen it.

`internal/testing/models/clean_stop_test.go` visits all 2,253,422 states of one store with three starts, three witnesses and two other voters. The store crashes
and the witnesses restart at any step, tokens are delayed, and every content that the disk has ever had can be restored. It has no membership
change, no voter that is restored too, and no witness whose memory is restored.

## Counterexamples

Each ends with a start that is proved by the image, and lacks a record of start 2.

| Without | Start 2 |
|---|---|
| Rule 1's order | The stop crashes with the token on disk. Start 2 asks a witness before the token reaches it. |
| Rule 2 | It leaves the token with the witnesses. |
| Rule 3 | It is imaged after it has begun, waits for all voters, and asks no witness. The voters have seen no start that this image lacks. The first design had this fault. |
| The majority in rule 4 | It asks two witnesses, and the image asks the third. |
| The voter in rule 4 | It waits for all voters, and asks no witness. An image from before the stop has no token, so it could not ask. |
| Rule 5 | It is a plain restart, which no witness notices. |
| "Every" in rule 6 | It takes its bound from the leader alone, and the image then meets the other voter. |

The first sketch had neither rule 3 nor the voter of rule 4.

## Why it is not built

Two rules take away what works today.

- **Rule 5.** A plain restart now needs only a majority of each group. After a clean stop it would need a majority of the witnesses, or every voter. A stop cannot
  know whether a reboot follows, so a partial cold start would regress. The token should come only from a stop that an operator has announced as a reboot, as a maintenance command would.
- **Rule 6** forbids the [second proof](../bugs/storage/outdated-copy.md#fix), by which a rebooted node joins a working leader while another voter is down. The entry of that proof would have to
  name the start, so that its quorum has seen it. That is a new entry field, and needs a model with five voters.
