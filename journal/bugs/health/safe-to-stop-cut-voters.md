# `safe-to-stop` succeeded although the remaining voters could not reach each other

- **Found by** an independent model tester of the operator's tools.
- **Showed** on three real nodes with a cut link between the two followers: the command approved their leader. After its stop, an append was refused for its whole timeout of 8 s.
- **Cause:** health is what a group's leader has seen, and followers exchange nothing while it leads.
- **Fix:** once the health check has passed, the meta leader makes each group's remaining healthy voters probe each other, through `CountReachableStores`. A majority must be
  connected pairwise, in both directions. One voter that reaches a majority is not enough, because the others reject it if their logs are longer.
- **Cost:** two probes for each pair of nodes that share such a group. Failed probes are repeated for 5 s, so that refusal is slow. A link that takes over 1 s for a probe counts as cut.
- **Tests:** `TestSafeToStopNeedsAConnectedMajority`.
- **Open until the upgrade:** release 9e0eb49 cannot be asked to probe. Upgraded nodes probe it, but each direction dials its own session. An independent model reviewer
  showed on real processes that the command approves the leader if only the earlier release's connections are dropped. Refusing every link that cannot be probed would block
  each rolling upgrade. `TestSafeToStopSeesACutLinkFromANodeOfThePreviousRelease` is expected to fail.
