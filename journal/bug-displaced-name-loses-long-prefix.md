# Open bug: a long prefix does not select its displaced groups

**Found by** a model developer, from a list of suspected bugs.

**How it showed.** In a unit test, a prefix of 102 bytes did not select the displaced name of its group. Another tenant's prefix does not select it either, unless it spells out `.displaced-`.

**Cause.** A displaced name keeps 96 bytes of the name, so that the suffix fits in 128.

**Not fixed.** A prefix may have all 128 bytes, so no suffix always fits. Cutting less would only move the limit, and nodes of earlier releases must derive the same name (I11).

**Test.** `pb.TestDisplacedNameKeepsALongPrefix` is expected to fail.
