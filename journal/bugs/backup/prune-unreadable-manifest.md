# `prune` skipped its checks for a generation that it could not read

**Found by** a model developer of backups, from a suspicion of an earlier review.

**How it showed.** With one `EIO` on the manifest, `prune --generation 1` removed the only generation and all data. `--keep-last` removed an unreadable generation although the
remaining one was damaged. `--generation` also removed the only intact copy if one of its files could not be read, and a partial latest generation with a group's only copy.

**Cause.** The checks ran only if a removed manifest was readable, took each failed read for damage, and covered only the groups of the remaining generations.

**Fix.** The checks precede every removal. A generation that cannot be read may have whatever the others lack, and needs a later complete one.
The latest generation stays if it has a group's only copy, unless `--accept-replaced` is set.

**Cost.** A latest manifest that stays unreadable also stops `backup`, so the operator must delete that file. Both errors say so.

**Test.** `backup.TestPruneChecksTheLastCopiesOfAnUnreadableGeneration`.
