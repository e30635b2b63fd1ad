# A repeated import without a digest was refused

- **Found by:** an independent model tester of the clients.
- **Symptom:** Repeating the HTTP import of a saved file of 256 KiB or more without `Sidelog-Digest` returned `offset_mismatch`,
  `retention_limit`, `fenced` or `sealed` instead of a duplicate. A gRPC upload, and every other check that a duplicate skips, had the same path.
- **Cause:** The key of an imported file includes its digest. The check before the first byte had none, found no duplicate, and its refusal was final.
- **Fix:** After such a refusal the node asks whether the group knows the file's name, source or an alias, or has keys from cluster version 1.
  If so, it hashes the body without storing it, and checks again. Any other file is still refused before its first byte.
- **Cost:** A key lookup for each such refusal. A file that may be saved is refused only after its transfer.
- **Test:** `node.TestUploadOfSavedFileWithoutDigestIsDuplicate`.
