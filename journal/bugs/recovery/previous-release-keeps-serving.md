# Nodes that returned with the previous release kept serving a replaced group

**Found by** an independent model reviewer of the fixes for returning nodes.

**How it showed.** Two voters failed during an upgrade, and their group was recovered at cluster version 4. They returned with the previous binary,
and acknowledged an offset that the recovered group had acknowledged too.

**Cause.** The meta leader refused their reports as a whole, and names were revoked only in the answer to a report.

**Fix.** The leader lists the replicas of a refused node, and revokes their lost names in a separate call, which the previous release understands.

An independent model reviewer of this fix found that it missed groups which a recovered catalog did not list, because only an accepted report
adopts them. The leader now also revokes the name of such a group if another group has it, or a tombstone shows that the group was replaced.

**Tests.** `placement.TestNamesAreRevokedOnANodeWhoseReportIsRefused` and `control.TestUnlistedGroupsOfARefusedStoreLoseTakenAndReplacedNames`.
