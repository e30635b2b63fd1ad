# `TestGroupWhoseNameWasTakenReturnsUnderAnotherName` failed now and then

- **Found by** a full CI run.
- **Symptom:** The first returning node did not answer for the displaced name.
- **Cause:** The test, not the product. After `recover meta`, the nodes that report after the first one count as lost until then, so the controller can
  move their replicas. In 32 runs, 3 of the 96 returning nodes were no longer replicas, and each of the other 93 answered.
- **Fix:** Every returning node in the route must answer for the displaced name, also when it runs alone, and none may answer for the lost name.
  A first fix accepted an answer from any one of them, which was weaker than the original test.
