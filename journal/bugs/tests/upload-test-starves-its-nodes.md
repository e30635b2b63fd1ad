# `TestHTTPUploadOutlastsAChangeOfTheLeader` failed intermittently

**How it showed.** An upload got 503, "fewer than 1 of 2 up-to-date followers can store the payload", after "no round trip for 1s".

**Cause.** The test sent six records of 32 MiB twice through three nodes in its own process, only so that half of each exceeded the sockets' buffers. Under the race
detector that cost 13 CPU seconds, most of them in the shadow memory. On a busy machine the pings then waited for over 1.4 s, and the nodes closed their sessions
and with them the transfers. The refusal is right: a streamed body cannot be sent again.

**Wrong guess.** Pausing the whole process for 1 to 3 s did not fail it in 7 runs, because the failure detector counts its own ticks.

**Fix.** The records have 2 MiB, and the test waits until the leader counts all of them as in flight. `TestGracefulStopFinishesHTTPTransfers` shares that helper.
The product is unchanged.

**Test.** Six copies at once under the race detector, on two cores of a busy machine, in alternating runs: 3 of 18 failed before, and none of 18 after, with no
suspected peer. The uploads still fail if the former leader does not return the staged record.
