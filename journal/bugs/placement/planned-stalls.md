# Planned changes stalled writes and cut transfers

## A handover to a new voter waited 2 s

Placement promotes a learner, and at once gives it the leadership. Under load a commit index waits for the next tick, so `TimeoutNow` overtook the one of the promotion.
The new voter still saw itself as a learner and ignored the message. Writes wait during a transfer, until its timeout.

Making placement wait would have fixed one caller only: Raft also refuses any voter's campaign while a committed membership change is unapplied. The leader now
announces its commit index just before each `TimeoutNow`, and the follower applies what is committed before it decides. Each half alone fails
`simulation.TestTransferRightAfterAPromotionTakesNoTimeout`.

| 3 nodes join 3; 60 groups, 12 closed-loop HTTP writers, 35 s, one run each on a shared machine | Writes | Over 1 s | Longest |
|---|---|---|---|
| a8ff57eb | 46,005 | 19 | 1.94 s |
| With the fix | 70,214 | 0 | 0.14 s |

## A stop cut HTTP transfers

| Cause | Fix |
|---|---|
| Requests had 5 s. | HTTP requests that outlast 100 ms get 25 s first. With the 5 s of the handover, that is the default grace period of Kubernetes. |
| The stop closed the HTTP listener, so a node that had forwarded a transfer failed its probe, and ended it. | The node serves during that wait. |
| The leadership had moved when the upload was complete, and the client was told to send the record again. That also followed each rebalancing. | The former leader sends its staged file to the new one. Only a refused commit is repeated. |

Keeping the leadership until the upload ends was the alternative. Overlapping uploads would keep it for ever, and it would not cover a rebalancing.
The followers' staged copies are not reused, because the new leader may be the follower that the upload had omitted. A transfer that needs more than 30 s is still cut.
