# The changelog omitted when a restart counts as a reboot

- **Found by** an independent model tester of the operator's tools.
- **Showed:** on tmpfs and a recent kernel, a node that started in a new mount namespace waited for the other voters. The changelog named only kernels before 6.8.
- **Cause:** outside ext4, XFS and Btrfs the only proof of an unchanged mount is its unique ID, which each namespace assigns anew. Device numbers are reused after a rollback. docs/internals/storage.md stated that.
- **Fix:** the changelog does too. The behaviour is the safe one, so no code or test changed.
