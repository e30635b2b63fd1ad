# The time-series example recreated a missing range as empty

- **Found by:** a model developer, who reproduced a lead.
- **Symptom:** With the group of a child range deleted, as after a partial restore, an import succeeded into a new, empty group. The root had the same mistake.
- **Cause:** Opening a range always created a missing group.
- **Fix:** The children of a sealed range must exist, and a range that has a child is never created.
- **Cost:** Two lookups for each new range. If an earlier release's split was interrupted between its seal and the creation of the children, `sidelog group create` has to add them.
- **Tests:** `tsdb.TestMissingRangeIsNotRecreated`.
