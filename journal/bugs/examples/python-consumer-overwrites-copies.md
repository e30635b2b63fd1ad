# A restarted Python consumer overwrote the copies of a replaced group

- **Found by** an independent model tester of clients and connectors.
- **Showed:** `consume.py` copied three records, and its group was deleted and created again. The same command then replaced the only copies of offsets 0 and 1, and exited with 0.
- **Cause:** the pinned IDs exist only in memory, and `save_record` replaced any file of its offset.
- **Fix:** `save_record` fails if that file has other bytes, before the cursor moves. This costs one comparison for each repeated record.
  Storing the IDs in the directory was rejected: it protects no existing directory, refuses a restored group, and adds a file that is no record.
  A later group's records are still written at offsets that have no file.
- **Test:** `TestRestartedConsumerKeepsFileWithOtherBytes`.
