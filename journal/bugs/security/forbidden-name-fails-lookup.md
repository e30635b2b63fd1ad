# One forbidden name failed the other groups of a client

- **Found by** an independent model tester of the operator's tools.
- **Showed:** with `write:a.`, `import --keep-going` of 20 groups `a.N` and one group `b.1` saved nothing. Each file got `permission_denied` for `b.1`.
- **Cause:** the Go client merges concurrent lookups into one `ResolveGroups`, and the node refused the whole request for one name.
- **Fix:** the node refuses each forbidden name in its route, which also helps clients of earlier releases. Merged appends and subscriptions were authorized per group already,
  and an import retries its merged creations one by one.
- **Test:** `TestForbiddenNameFailsNoOtherNameOfItsLookup`.
