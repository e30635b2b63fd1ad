# `import --remaining` overwrote an input file

- **Found by** an independent model tester, as a lead.
- **Symptom:** `import g in/p --remaining in/p`, and the same with the directory `in`, destroyed `in/p` before saving it, and exited with 0.
- **Cause:** The command marked and replaced any file at that path before it listed its inputs.
- **Fix:** Only a file with the header of a remaining manifest is marked `OUTDATED`. If another file exists there, and is not `--manifest`,
  the local inputs are listed once more beforehand, and the import is refused if it is among them.
- **Rejected:** Refusing every existing file, which would break `--remaining "$(mktemp)"`.
- **Later find,** by an independent model reviewer: `import g left.csv --remaining left.csv` replaced the rows of a remaining manifest before it failed, because
  such a manifest was exempt from the check. It is now exempt only as a file below a listed directory. The refusal keeps its rows, and marks it `OUTDATED`.
- **Test:** `sidelog.TestImportRemainingKeepsInputFiles`.
