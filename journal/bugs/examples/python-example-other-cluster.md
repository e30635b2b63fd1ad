# The Python programs continued in another cluster or group

- **Found by** an independent model tester of clients and connectors.
- **Showed:** `consume.py` was paused at offset 3 while its cluster was wiped and initialized again. It resumed at offset 3 of the new group, which had the same ID, and moved its cursor to 5. The retention dropped three unread records.
- **Cause:** it pinned only the group ID, which two clusters can share. `import_files.py` pinned nothing, so it also continued in a later group of the same name and exited with 0.
- **Fix:** `Group` pins both IDs of its first response in every later request, for both programs.
- **Test:** `TestRequestsReachNoLaterGroupOrCluster`.
