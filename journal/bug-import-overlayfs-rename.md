# A saved file in a lower layer of overlayfs is saved again after a rename (open)

- **Found by** an independent model tester of import fixes.
- **Showed** on real processes: A saved file in a lower layer of overlayfs is saved again after a rename. Give the files an `id`.
- **Cause, from reading:** The copy-up changes the birth time.
- **Fix and test:** none yet.
