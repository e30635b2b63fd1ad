# A disk that moved to a dead node's address hid the dead store

**Found by** an independent model tester of the operator's tools.

**How it showed.** `node mark-lost` was refused, and `node decommission` emptied the healthy store instead of the dead one. `verify` kept failing, and a group
that had lost its majority could be neither recovered nor deleted.

**Cause.** Commands name a store by its address, and preferred the live one of the two.

**Fix.** `mark-lost` takes the address's former store first, and `decommission` is refused until then. Marking it as lost automatically, as for a new store, was
rejected: when nodes exchange addresses, that would rebuild replicas and end drains.

**Test.** `control.TestDeadStoreCanBeMarkedLostAfterAnotherMovedToItsAddress`.
