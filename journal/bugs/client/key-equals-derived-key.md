# An idempotency key could name the record of a stream or an import

- **Found by:** an independent model reviewer.
- **Symptom:** A key that starts with a byte from 0xf8 on, which only a client that ignores UTF-8 sends, had the hash of a derived
  record, and was compared with that record.
- **Cause:** Derived keys rely on keys being UTF-8, which nothing checked.
- **Fix:** Appends and `LookupKey` refuse such a key. Other invalid UTF-8 cannot collide, and stays accepted.
- **Test:** `node.TestKeyCannotNameADerivedRecord`.
