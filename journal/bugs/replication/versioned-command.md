# A repeated command with a setting version undid a later one

**Found by** an independent model tester of client histories. A repeated `at_snapshot` cursor command skipped to a newer snapshot. A repeated
retention command without `group_id` reached the next group of that name. Each time the retention then dropped unread records.

**Cause.** `at_snapshot` counted as an advance, which commutes with other advances, but its offset is computed on arrival. Every group
counted its versions from 0, and accepted any higher one.

**Fix.** Any later change of the cursor supersedes `at_snapshot`. Clients see versions with a base that is a 52-bit hash of the group ID,
and a group refuses a version outside its own range. Refusing only higher versions would fail once the new group has had as many changes.

**Cost.** `setting_version` is a large number. Two groups' ranges overlap with a probability of about their changes divided by 2^52. No format changes.

**Tests.** `TestRepeatedCursorAtSnapshotSkipsNoRecords`, `TestSettingVersionOfAnotherGroupIsRefused`.
