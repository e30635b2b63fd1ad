# A retried `node mark-lost` concerned the store that had moved to the address

**Found by** a model developer, from a list of suspected bugs.

**How it showed.** A disk had moved to a dead node's address. The first attempt marked the dead store, and its retry failed with "it is live". With the moved store down, it would have marked that too.

**Cause.** Each attempt resolved the address again, and compared the request's catalog version only with the store that it found.

**Fix.** If a store at that address was marked as lost after the request's version, the attempt returns that store. It first waits for the uncommitted changes of those stores.

**Test.** `placement.TestRetriedMarkLostIgnoresTheStoreThatHasMovedToTheAddress`, on real processes.
