# `fsck` and the scrub missed damage (I13)

| | `fsck` | The scrub |
|---|---|---|
| Found by | An independent model tester of the operator's tools | An independent model tester of storage, by reading |
| Symptom | It exited with 0 for 19 of 20 flips in a table, and the next start lost the store. | A cached segment caused no read of the device, so damage there stayed hidden until an eviction or a reboot. |
| Cause | It read only the blocks that logs and references need, and none with keys. | Only side files were read with `O_DIRECT`. |
| Fix | It checks every block, with the scrub's function. | Each segment and table leaves the page cache before its scrub. |
| Cost | It reads all tables. | Once in each pass, readers of a segment may have to read the disk. |
| Test | `TestFsckReportsAnAlteredTableBlock` | `TestScrubReadsCachedSegmentsFromTheDevice` |
