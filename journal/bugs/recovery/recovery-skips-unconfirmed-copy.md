# `recover group --all` called an unavailable group working

**Found by** an independent model tester of the operator's tools.

**How it showed.** One voter was lost, and a second ran on a file copy that waited for the lost one. Appends failed, and the command
printed "every group has a working majority".

**Cause.** The check counted every reachable replica as a voter.

**Fix.** A replica's summary says whether it withholds its vote, and the check leaves those out. If all voters answer, the command
waits instead, because they are about to confirm each other.

**Test.** `TestRecoverGroupDoesNotCountAnUnconfirmedCopyAsAVoter` in `cmd/sidelog`.
