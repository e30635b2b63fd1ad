# Stalled downloads blocked the later ones of their link

`TestForwardedBytesStayWithinTheBudget` timed out once in about 80 runs. Goroutine dumps showed the cause: the link's 12 slots for unanswered downloads were
held by calls in the middle of the source's memory queue. That queue is served from both ends, and forwarded HTTP downloads, which take no slot, were at both.

With 150 stalled HTTP downloads before and after 20 stalled gRPC ones, a new download waited 27 to 28 s, for 261 evictions on the source, in every run.

| Option | Result |
|---|---|
| The entry node repeats an unanswered call while its slots are full, so that the call becomes the newest | 9 to 10 s, and 43 to 78 evictions. Chosen. |
| The same without a limit | Not landed: each repetition restarts the source's 20 s timeout for a hung disk, which would become 57 s. Two repetitions add at most 7.5 s. |
| HTTP downloads take a slot too | Not built: a GET that waits for its offset would hold one, which needs a second call as in gRPC. |
| The source prefers gRPC downloads | Not built: they could starve HTTP. |

A wrong guess: the first comparison showed no gain, because the test builds the nodes from the working tree at run time, so both test binaries ran the fix.
