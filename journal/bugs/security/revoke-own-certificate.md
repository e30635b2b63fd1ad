# `cert revoke` of the caller's certificate printed a refusal

- **Found by** an independent model tester of clients and examples.
- **Showed:** `certificate "a" with serial ... is revoked` and exit code 1, in 3 of 3 runs, although each revocation took effect.
- **Cause:** the revocation closes the caller's connection, and the retry is refused.
- **Fix:** the command says that the revocation has taken effect. It still exits with 1: success means that every live node refuses the certificate, which a revoked caller cannot learn.
- **Test:** `TestRevocationOfOwnCertificateReportsItsEffect`.
