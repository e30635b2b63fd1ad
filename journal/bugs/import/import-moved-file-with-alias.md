# A saved file that was moved into a subdirectory was refused as ambiguous

- **Found by** an independent model tester of clients and connectors.
- **Showed:** after `mv night/part-0 night/done/`, a rerun of `import g night` exited with 1 and sent no new file. With another base name, the file was a duplicate.
- **Cause:** the alias `part-0` gave `STATE_AMBIGUOUS`, for which the leader omitted `same_fingerprint`.
- **Fix:** the leader sets `same_fingerprint` for an alias match, and `findRenamedFiles` takes it if `wasMovedFrom` holds, as for a renamed file. A copy stays ambiguous.
- **Tests:** `TestImportLocation/MovedToSubdirectory`. `TestImportIdentity/OtherPath` had expected the refusal of a moved file; it now expects that of a copy.
