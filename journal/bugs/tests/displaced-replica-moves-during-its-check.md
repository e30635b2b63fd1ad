# A displaced replica moves during its check

`TestGroupWhoseNameWasTakenReturnsUnderAnotherName` failed once on a busy host: a node that the group's status had just listed as a voter had no replica.

The node had counted as lost for a moment, so the controller was replacing its replica, as it should. The test listed the holders once, and assumed that no move was under way.
With a pause of 3.6 s after that list, 2 of 16 runs failed, and the printed routes showed the move.

Manual placement and a wait for three voters without a learner did not suffice: 3 of 60 runs with that pause failed, probably because the move was planned but had no learner yet.
The test now checks the nodes first and the membership last: a returning node that did not serve the displaced name, before or after its restart, must no longer be a voter. At least one must have served it.
It passed 112 runs on a busy host, 14 of them with such a move.
