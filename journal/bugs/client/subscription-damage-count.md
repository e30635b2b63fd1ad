# Damage at different offsets added up and ended a subscription

**Found by** an independent model tester of the clients, as a lead from reading.

**How it showed.** Not on real processes. A unit test showed that the sixth `damaged` error of a group's lifetime ended its subscription,
although each earlier record had been read from another replica.

**Cause.** The count that ends a read after two rounds of replicas was never reset.

**Fix.** A page with records resets it.

**Tests.** `TestDamageAtDifferentOffsetsDoesNotEndASubscribedGroup`.
