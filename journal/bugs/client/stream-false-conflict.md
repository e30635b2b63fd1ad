# Pipelined batches of a correct stream got `key_conflict`

**Found by** an independent model reviewer of the front end's fixes.

**How it showed.** A new client sent ten batches of a stream at once, to a group that had forgotten a producer. The first was refused with
`producer_expired`, sent again and saved. The other nine failed for good. An existing stream had that fault before
[a new one had to start at 0](stream-start.md).

**Cause.** The stream's position was checked before the producer's order, so a batch whose predecessor was still to be retried got a definite refusal.

**Fix.** Such a batch gets `out_of_order`, and is sent again. The conflict stands once the producer has given up the predecessor.

**Test.** `node.TestBatchThatOvertakesItsPredecessorIsNoStreamConflict`.
