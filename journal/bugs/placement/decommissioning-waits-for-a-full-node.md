# A decommissioning waited for a full node

**Found by** an independent model reviewer of the placement fixes. With four nodes, one of them full, `node decommission --wait` was
accepted and did not end. With six it did not end either, although the meta group could have shrunk to three voters.

**Cause.** The request's check and the meta group's size counted a full node as remaining, but no replica can move there.

**Fix.** Both count a full node only for the groups that it already holds. The refusal names the group and the node.
The meta group also shrinks if its new learner turns out to be full, and does not grow to five voters onto a full node.
Other groups wait for space if no other node can take them.

**Tests.** `TestDecommissioningDoesNotWaitForAFullNode` and `TestMetaGroupShrinksIfTheReplacementOfADecommissionedVoterFills`.
