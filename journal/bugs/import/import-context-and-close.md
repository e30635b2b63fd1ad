# `Client.Import` misreported the end of its context, and outlasted `Close`

- **Found by** an independent model tester of clients and examples.
- **Showed:** `CODE_UNAVAILABLE` instead of `CODE_TIMEOUT` during an outage, and a return 4.6 s after `Close`.
- **Cause:** the error always had the code of the outage, and the scheduler's context did not depend on the client.
- **Fix:** the end of the caller's context gives `CODE_TIMEOUT`, with the outage in the message. `ImportOptions.Timeout` keeps the outage's code. `Close` cancels the import, which returns `ErrClosed`.
- **Test:** `TestUnattendedImport/EndOfContext` and `Close`.
