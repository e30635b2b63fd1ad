# `recover group` refused the admin of a prefix

**Found by** a model developer, from a list of suspected bugs.

**How it showed.** The command failed with a missing role for a group under the caller's prefix, although `RecoverGroup` allows it.

**Cause.** It listed all groups to pin their IDs, and to wait for their copies.

**Fix.** If that listing is denied, it lists each named group.

**Test.** `TestAdminOfAPrefixRecoversItsGroup`, on real processes.
