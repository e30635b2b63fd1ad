# A failing S3 listing ended the import

- **Found by:** two independent model testers.
- **Symptom:** A 503 during the listing of a prefix failed the import within 3 s, although requests for objects are retried for
  `--timeout`.
- **Cause:** The listing had only the three attempts of the SDK, and its error counted as a mistake in the input.
- **Fix:** Each page is repeated until `--timeout` has passed without one. All prefixes share that time. Cost: the files of other groups
  wait, because the list is complete before the first byte is sent.
- **Test:** `sidelog.TestImportListing/ListingOutage`.
