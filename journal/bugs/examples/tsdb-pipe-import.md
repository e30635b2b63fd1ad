# After a split, `tsdb import` of a pipe saved nothing

- **Found by** an independent model tester of clients and examples.
- **Showed:** `tsdb import --job-id night <(zcat points.csv.gz)` printed nothing and exited with 0, in 3 of 3 runs. Before the first split it saved every row.
- **Cause:** each range read the path again. The sealed root consumed the pipe, and its children found no rows. A file that changed between two reads could be saved as a mix.
- **Fix:** the import reads each input once, into a temporary copy that all ranges use. That costs the inputs' size in `TMPDIR`.
- **Test:** `TestImportOfAPipeReachesEachRange`.

An independent model tester of this fix found that a rerun with fewer pipes counted rows twice, because the descriptor's number is the name. Such a pipe must now be the only input:
`TestImportRefusesAnUnnamedPipeBesideOtherInputs`.
Another found that a single pipe can get another descriptor too, so all got one name, which [a lookup has replaced](tsdb-stdin-rollback.md).

An independent model reviewer found that `/dev/stdin` still had its own name, so a rerun through it counted the rows twice. That lookup covers it: `TestRerunRecognizesAPipeAtEachPath`.
