# With a low reserve, a cursor could not pass a large record

**Found by** an independent model tester of 4b2d828, which caused it.

**How it showed.** One 30 MiB record preceded 10,000 small ones under `--truncate-consumed`. The cursor move that would have freed it got `disk_full`.

**Cause.** The freed bytes were estimated from the mean size of all records.

**Fix.** A move past the first side file is accepted.

**Test.** `node.TestCursorPassesASideFileOnTheLastReserve`.
