# During an upgrade, `backup` took a lost group for deleted

**Found by** an independent model tester of the operator's tools.

**How it showed.** Release 9e0eb49 lost a group in `recover meta`. While that release still led the meta group, the new `backup` left the group out, and `prune` removed its last copy.

**Cause.** That leader reports no meta generation, and the missing value read as "never recovered".

**Fix.** Such a leader proves no deletion, so the group keeps its copy.

**Cost.** Until the upgrade is complete, the first backup after a real deletion needs `--accept-replaced`.

**Test.** `sidelog.TestBackupTakesNoProofOfADeletionFromThePreviousRelease`.
