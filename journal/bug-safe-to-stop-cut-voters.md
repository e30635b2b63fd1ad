# `safe-to-stop` succeeded although the remaining voters could not reach each other

- **Found by** an independent model tester of the operator's tools.
- **Showed** on three real nodes with a cut link between the two followers: the command approved their leader. After its stop, an append was refused for its whole timeout of 8 s.
- **Cause:** health is what a group's leader has seen, and followers exchange nothing while it leads.
- **Fix:** once the health check has passed, the meta leader makes each group's remaining healthy voters probe each other, through `CountReachableStores`. A majority must be
  connected pairwise, in both directions. One voter that reaches a majority is not enough, because the others reject it if their logs are longer.
- **Cost:** two probes for each pair of nodes that share such a group. Failed probes are repeated for 5 s, so that refusal is slow. A link that takes over 1 s for a probe counts as cut.
- **Tests:** `TestSafeToStopNeedsAConnectedMajority`.
- **Open until the upgrade:** release 9e0eb49 cannot be asked to probe. Its links to upgraded nodes are probed from their side. Refusing the others would block every rolling
  upgrade. `TestSafeToStopSeesACutLinkBetweenNodesOfThePreviousRelease` is expected to fail.
