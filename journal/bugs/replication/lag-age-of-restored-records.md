# A cursor's lag age ignored restored times

**Found by** reading, and confirmed by a test: a cursor before a restored record of three hours ago had a lag of milliseconds.

**Cause.** The lag took the time of the Raft entry, not that of its records.

**Fix.** Reads, searches and lags share `Entry.GetRecordTime`. A recovery's placeholders keep a restored time too, so that times stay in order.

**Test.** `backup.TestRestoredState` ("a cursor's lag has the age of the restored record").
