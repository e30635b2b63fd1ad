# A forwarded upload reported a later error than a direct one

**Found by** a failure of `TestUploadProtocol` on a busy machine. That its group's leader had changed is inferred; the test keeps no node log.

**How it showed.** A data message above the limit, followed by the end of the stream, got `invalid_argument` instead of `too_large`.

**Cause.** Only the leader checked the size. The entry node noticed the end of the stream before the leader's answer arrived.

**Fix.** The entry node applies the same check.

**Test.** `server.TestForwardedUploadReportsItsFirstProtocolError`, on real processes.
