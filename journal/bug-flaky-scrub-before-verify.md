# `TestFlippedBitOnEveryNodeIsReportedAndRepaired` failed now and then

**Found by** a run of `.ci/run` on a busy machine: `verify` reported two of the three flipped bits.

**Cause.** A node's scrub starts at a random time in each two minutes. The node's log showed that it had found and repaired the third flip
just before `verify` began, which is right.

**Fix.** The test still needs one `verify` that reports all three. It flips them again if a scrub came first, at most once for each node,
and requires exactly one repair for each flip.
