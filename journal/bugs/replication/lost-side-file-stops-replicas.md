# A side file without an intact copy stops new replicas: a failed fix

**Found by** a model reader of the history. It is the [open bug](../storage/open-damage.md) for side files.

**How it shows.** One of three nodes is lost, and one side file is damaged on both others. The new replica stays a learner without any later record.

**Cause.** A replica takes an entry only with its payload (I4), and no source has one.

**Attempt.** In 16e30cd, a replica stored a committed entry with a missing file once every live member had denied having an intact copy. On real processes
it then voted within 15 s, and a returning node repaired the others.

**Why it was reverted.** An independent model tester of that change lost the last intact copy in two ways, each in 2 of 2 runs and in none before:

- A lost store shares `side/` with its successor. Linking the missing file unlinked the lost store's intact one of the same name.
- A configuration remembers one demoted voter. After a second demotion, the first one was removed without a check.

Other code takes "caught up" as proof of an intact copy too, such as the end of a recovery. The old bug costs only availability, so I4 keeps no exception.

**Test.** The expected failures in `internal/node/known_damage_test.go`.
