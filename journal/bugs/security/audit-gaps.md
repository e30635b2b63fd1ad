# The audit log lacked revoked callers and interrupted requests

**Found by** an independent model tester of the guards under stress.

**How it showed.** Destructive requests with a revoked certificate had no line. Neither had a deletion whose node was killed between the
commit and the response.

**Cause.** A refused certificate loses its grants, and a caller without grants counted as anonymous. HTTP refused it before the request was
parsed. The only line was written after the handler.

**Fix.** Only callers without a certificate are left out. The receiving node writes `result=started` before it acts. The command line stops
at its first refused call, so every unary call of a revoked certificate is logged. The cost is a second line for each destructive request.

**Tests.** `TestAuditLogNamesRevokedCallersAndUnfinishedRequests`.
