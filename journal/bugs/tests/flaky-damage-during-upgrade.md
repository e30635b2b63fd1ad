# `TestDamagedEntriesAreReadableDuringAnUpgrade` failed intermittently

**Found by** a test run at a load average of 250.

**How it showed.** A node reported two damaged entries instead of three. It found none in the first group.

**Cause.** The test's setup was wrong. A node of the second release can be ready at cluster version 1, and learn version 2 with a later
report. Until then it stores entries in Pebble, so the first group's record was in no segment, and the flip caused no damaged segment entry.
A build of that release that delays the version on one node until after the first append fails the test with the same log lines.

**Fix.** The fixture waits until every node is at its binary's cluster version before it writes. So does `runReleasedJobs`, whose job ID
needs version 2. The workloads, assertions and timeouts are unchanged, and so is the product.

**Test.** The test itself, which now passes with that build too.
