# An S3 object whose key ends with a slash was skipped

**Found by** an independent model tester of clients.

**How it showed.** The import of a prefix left out a nonempty object without a message.

**Cause.** Every such key counted as a directory marker.

**Fix.** Only an empty object does. Any other fails the listing, because its URL would name a prefix.

**Test.** `s3source.TestListingSkipsOnlyEmptyDirectoryMarkers`.
