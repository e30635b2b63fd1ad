# Unanswered S3 HEAD requests delayed other groups' files

- **Found by** an independent model tester of clients and examples.
- **Showed:** local files of other groups started after 40 s.
- **Cause:** without `--keep-going`, nothing is sent until each group is checked or unavailable. After the store's timeout of 20 s, the failure counted as a possible election, so the import waited for a second one.
- **Tried:** 6ba2276 did not wait again for a store that failed a check of over 3 s. An independent model tester found that one 503 in a long check then
  let files be sent despite a missing object, so it is removed. Any shorter wait can do that with a slow store.
- **Tests:** `TestUnattendedImport/SlowFailedInspection`; `UnansweredInspection` is expected to fail.
