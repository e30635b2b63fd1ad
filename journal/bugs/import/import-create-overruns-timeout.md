# Without the meta group, `import --create` overran its timeout

**Found by** an independent model tester of 2daadca, which caused it.

**How it showed.** With 3,000 groups and `--timeout 8s`, it failed after 77 s, and blamed the only running node.

**Cause.** Each group sent its own creation, which held a check's slot until it timed out.

**Fix.** A group whose route no meta leader has confirmed repeats the batched lookup instead, and its error names the meta group.

**Test.** `sidelog.TestImportSendsNoCreationWithoutTheMetaGroup`.
