# Unanswered S3 HEAD requests delayed other groups' files

- **Found by** an independent model tester of clients and examples.
- **Showed:** local files of other groups started after 40 s.
- **Cause:** without `--keep-going`, nothing is sent until each group is checked or unavailable. After the store's timeout of 20 s, the failure counted as a possible election, so the import waited for a second one.
- **Partial fix:** a store that fails after more than the election time is not waited for again. The first 20 s stay, as a known issue: a shorter wait would send files before a slow store reports a missing object.
- **Test:** `TestUnattendedImport/InspectionTimeout`; `UnansweredInspection` is expected to fail.
