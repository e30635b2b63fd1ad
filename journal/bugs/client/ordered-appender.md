# `OrderedAppender` saved records after a failed one

**Found by** two independent model testers, of the Go client and of client histories.

**How it showed.** After an outage a little longer than the calls' timeout, appends 0 to 248 had failed and 249 to 999 were saved. An append
that was refused inside the call did not stop the next one either.

**Cause.** Only the removal of a whole batch stopped the pipeline. An expired call left a coalesced batch that was still sent, and a new
call joined the open last batch of a stopped pipeline.

**Fix.** An expired call fails all later ones. A batch that loses records gets a new sequence, so that a delayed attempt of its successor
finds no predecessor. A refusal stops the pipeline before its callback runs.

**Tests.** `TestOrderAfterAFailure/ExpiredCall` and `/RefusedCall`.
