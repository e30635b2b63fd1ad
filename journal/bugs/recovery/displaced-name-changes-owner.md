# A displaced group moved into another tenant's prefix

**Found by** an independent model tester of the operator's tools.

**How it showed.** A certificate with only `admin:team.` read and deleted `team.displaced-2`, which held records of the group `team`.

**Cause.** The displaced name adds a dot, and roles and listings matched a plain prefix.

**Fix.** Both use `pb.HasNamePrefix`, under which a displacement adds no prefix. The numbered form `NAME.2.displaced-ID` could not be told from a displaced `NAME.2`,
so it is now `NAME.displaced-2.displaced-ID`.

**Test.** `security.TestDisplacedGroupStaysWithItsOwner`.
