# A forwarded HTTP request hangs for minutes if its connection's packets are dropped (open)

- **Found by** an independent model tester of clients and connectors.
- **Showed** on real processes: A forwarded HTTP request hangs for minutes if its connection's packets are dropped. Set a timeout and retry.
- **Cause, from reading:** The probe of the link uses another connection. A fix with keepalives was begun and not finished.
- **Fix and test:** none yet.
