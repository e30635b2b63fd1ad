# A long prefix did not select its displaced groups

**Found by** a model developer, from a list of suspected bugs.

**How it showed.** In a unit test, a prefix of 102 bytes did not select the displaced name of its group. Another tenant's prefix does not select it either, unless it spells out `.displaced-`.

**Cause.** A displaced name keeps 96 bytes of the name, so that the suffix fits in 128.

**The name stays.** A prefix may have all 128 bytes, so no suffix always fits. Cutting less would only move the limit, and nodes of earlier releases must derive the same name (I11).

**Fix.** The omission is no longer silent. A listing or verification fails if a displaced name starts with the shortened form of its prefix. `backup --prefix` then saves the other groups from
the stale listing, and fails. A role was always refused with an error.

**Rejected.** To include the group in the listing: it may be another tenant's, and a script may delete what it lists. To refuse every prefix above 80 bytes: that breaks programs in clusters without any displaced group.

**Tests.** `pb.TestEachPrefixSelectsADisplacedNameOrItsShortenedStart` and `sidelog.TestLongPrefixDoesNotOmitADisplacedGroupWithoutAnError`.
