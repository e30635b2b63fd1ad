# A replaced group kept serving after its paused nodes resumed

**Found by** an independent model reviewer of the recovery fixes, and, for deleted groups and moved replicas, by an independent model tester of the operator's tools.

**How it showed.** Two voters were paused, marked as lost, and resumed after `recover group`. The former group kept its name and acknowledged
appends, so one offset was acknowledged twice. If only one of the replicas was retired, `recover group --all` saw a working majority.

**Cause.** A deletion skips lost stores, which were expected to report their replicas again. A paused node continues its report session, which
carries only changes. `group delete --force` had the same gap. The majority check also gave a retired replica a vote.

**Fix.** A store's session expires when it returns, and whenever a removal skips it. A retired replica has no vote.

**Tests.** `control.TestStoreThatWasMarkedAsLostStartsANewSession` and `sidelog.TestDisplacedGroupOfResumedNodesIsUnavailableUntilItsRecovery`.
