# A lack of file descriptors counted as a damaged table

**Suspected by** an independent model reviewer of the [fix for damaged tables](../health/damaged-table-counts-as-healthy.md). A check or scrub
of a node at its limit of open files reported intact tables as damaged, and `status` advised replacing the node until the next pass.

**Cause.** Every error of a table's check counted as damage.

**Fix.** `EMFILE`, `ENFILE` and `ENOMEM` fail the check itself, and leave the count of damaged tables unchanged.

**Test.** `TestResourceExhaustionIsNotTableDamage`.
