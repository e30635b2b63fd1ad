# A node that returned with an abandoned meta recovery renamed recovered groups

**Found by** the analysis of [separate meta recoveries](separate-meta-recoveries-share-ids.md). It was a known issue.

**How it showed.** One node recovered the meta group as generation 3, and stopped. Another recovered it as generation 1, and then group `g` onto two new nodes. Those two
reported to generation 3 first. It listed `g.displaced-2` and `g.displaced-1000000000000`, and no `g`.

**Cause.** Only the stores of the former group had evidence of its replacement. Until one reported, the name was taken, and a revoked name is never given back.

**Fix.** A recovered group's configuration lists its ancestors, so each of its replicas and lost stores carries the evidence. The catalog retires an ancestor that has the name.
A configuration with one member does not count: an interrupted recovery leaves one, and the former group may have gone on.

**Rejected.** To give the name to the higher ID would let any returning group take it from an unrelated one that is in use. A group that is no descendant of the name's holder
is still displaced, as documented. That includes one that was created after a deletion which the catalog has yet to hear of.

**Tests.** `control.TestSuccessorKeepsItsNameIfItIsReportedBeforeTheTombstoneOfItsPredecessor` and `TestCopyOfAnInterruptedRecoveryDoesNotTakeTheNameOfAListedGroup`.
