# An object or file of unknown size was saved empty, and a listing ended early

- **Found by:** an independent model reviewer, with a mock object store.
- **Symptom:** An object whose responses have no `Content-Length`, or a file such as `/proc/version`, became an empty record. A listing
  page with `IsTruncated` and no token ended the listing. All exited with 0.
- **Cause:** A missing length became 0, the reader never checked that the source ends at its size, and the paginator of the SDK stops
  without a token.
- **Fix:** A response without a length fails, and so does a source with a byte beyond its size. A truncated page with a missing or
  repeated token fails the listing. Requiring `IsTruncated=false` failed on a store that omits it.
  Streaming such sources was not chosen: the checks before the first byte
  need the size.
- **Later:** an empty body or an HTML page with status 200 also ended a listing, and a cut body was not retried. All three are now
  retried (`TestImportListing/BrokenPage`).
- **Test:** `sidelog.TestImportListing/UnreportedSize` and `IncompleteListing`.
