# `prune` relied on a stale or missing `.unconfirmed` file

- **Found by** a model developer, from two leads of an independent model reviewer.
- **Showed:** release 9e0eb49 pruned a generation and left that file. A backup reused the number, and `prune` took the removed copies for damaged ones of the new generation.
  Without the file, `prune` removed a reduced generation although `--accept-replaced` was not set.
- **Cause:** only the file's name linked it to a generation, and only the file marked copies as unconfirmed.
- **Fix:** a file with another start time than its generation is ignored, and a reduced generation is its own list.
- **Not changed:** a reduced manifest and its `.unconfirmed` file share an inode, so damage affects both. Other manifests have one copy too, and `prune` then removes nothing.
  A file without a generation stays.
- **Tests:** `TestPruneIgnoresTheReducedManifestOfARemovedGeneration`, `TestReducedGenerationStaysWithoutAnIntactUnconfirmedFile`.
