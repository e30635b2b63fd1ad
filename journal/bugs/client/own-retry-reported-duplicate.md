# A keyed append reported its own retry as a duplicate

- **Found by** an independent model tester of clients.
- **Showed:** an append with a new key committed, its response was lost, and 1,024 other producers appended. The retry returned `Duplicate: true`.
- **Cause:** only the producer table said whose attempt a record was, and it had evicted the producer.
- **Fix:** from cluster version 4 on, a key record has a hash of the producer and sequence. That costs 9 bytes per record. `ListKeys` omits it, so backups are unchanged.
- **Rejected:** failing such a retry, which would also fail true duplicates; reading the record's entry, which may be truncated.
- **Test:** `TestKeyIdentifiesTheAttemptOfAForgottenProducer`. Below cluster version 4 no record can have the field, so that case is expected to fail.
