# A side file that was missing at its link stopped the node

**Found** by an independent model reviewer of the client fixes. A follower's staged file was removed before the commit, or its side file before a second upload
with the same `upload_id`. The follower exited with `link 1 side files: ... no such file or directory`. No data was lost.

**Cause.** A replica takes an entry without I/O, from what it knows of its files. The link was the first to notice the loss, and every error there stopped the node.

**Fix.** The link marks the payload damaged, and waits until the usual repair has fetched it and made its name durable. Only then is the entry written and acknowledged (I1).

**Cost.** The node's other links wait for that repair too. If it takes more than 30 s, as when no peer has a copy, the node exits as before.
Until the repair, the entry is in the Raft log in memory without its file, as with any damage that is not yet detected (I4).

**Tests.** `sidestore.TestLinkWaitsForTheRepairOfAMissingFile` and `TestLinkFailsIfAMissingFileIsNotRepaired`.
