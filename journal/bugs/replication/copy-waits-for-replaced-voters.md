# A rebooted node never rejoined an idle group whose other voters were all replaced

- **Found by** an independent model tester of the operator's tools.
- **Showed:** four of five nodes got new disks while the fifth was down. After its reboot without `--stamp-dir`, its replicas stayed unconfirmed, and `verify` failed.
- **Cause:** only the sender of a discarded message can report the new configuration. It was asked only if a round of queries was due at that moment, and the ticks took every round first.
- **Fix:** the replica remembers the last sender, and asks it in each round. The proofs are unchanged.
- **Test:** `TestCopyRejoinsAnIdleGroupWhoseOtherVotersWereAllReplaced`.
