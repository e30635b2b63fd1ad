# A file that another run had saved counted as newly saved

- **Found by:** a model review of the project's journal and history.
- **Symptom:** If a commit had no answer, and another run had saved the file first, both runs printed `saved`.
- **Cause:** Each turn of an import has its own producer, so a duplicate after an unknown outcome was assumed to be the earlier turn.
- **Fix:** From cluster version 4 on a record holds the ID of its run, which the importer then looks up. If that lookup fails, the file,
  which is saved once either way, still prints as `saved`.
- **Test:** `client.TestImportBesideOtherRun/AfterUnknownOutcome`.
