# A `tsdb split` adopted the children of an earlier split

- **Found by** an independent model tester of clients and examples.
- **Showed:** after the restore of a parent from before its split, a split at another series changed a sum from 1 to 11 without a write.
- **Cause:** `split` accepted any existing child, so that it could be rerun.
- **Fix:** a child with records or a fence is accepted only if the parent ends with its split record. The child is read first, so a concurrent split causes no refusal.
- **Test:** `TestSplitAdoptsUsedChildrenOnlyAfterItsSplitRecord`.
