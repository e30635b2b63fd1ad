# `TestFlippedBitOnEveryNodeIsReportedAndRepaired` failed now and then

**Found by** a run of `.ci/run` on a busy machine: `verify` reported two of the three flipped bits.

**Cause.** A node's scrub starts at a random time in each two minutes. The node's log showed that it had found and repaired the third flip
just before `verify` began, which is right.

**Fix.** The log says when the scrub was the first to find an entry, and the test excuses only that flip.

A first version (262191f) repeated the round after any missed flip. An independent model reviewer showed that a `verify` which dropped
30% of its reports then passed 16 of 20 runs, instead of 5. A second version (824bb90) also marked the scan that follows a failed read,
which `verify` itself starts, and so excused a finding that `verify` had dropped.
