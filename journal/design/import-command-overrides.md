# The import command: repeated flags, job directories, overrides and the remaining manifest

## A flag that is given twice

pflag keeps the last value, so three `--manifest` flags imported one manifest and exited with 0.

| Option | Result |
|---|---|
| Wrap each `pflag.Value` | It changes `--help`, which switches on the concrete type, and breaks a type assertion and the second `Set` that resolves `--dir`. |
| Parse the arguments again with `ParseAll`, which sets nothing | Chosen: one function, which covers every later flag too. |

I expected nothing to rely on the last value. `serve` does: `dev -- SERVE_FLAGS` and `--serve-arg` append to a generated command line,
`cluster.json` publishes such lines, and operators' scripts override `--listen` and `--max-procs` in this way. A node that refuses to start after an upgrade
is an outage, and no data is dropped there. So `serve` refuses a second value only for its directories.

## Directories of Spark and Hadoop

| Option for `_temporary/` | Result |
|---|---|
| Skip it, as Hadoop's readers skip every `_` name | The committed part of a failed job is saved with exit code 0, and its retry writes other names: those rows are then saved twice. It also drops users' own `_index` files. |
| Fail only the files below it | `--keep-going` saves the partial output, and the remaining manifest lists files that the commit will rename. |
| Fail the listed directory | Chosen. The remaining manifest has the directory, and `import-status --wait` lists it again until the job has ended. |

Databricks writes a failed task's files beside the good ones, and only `_committed_N` tells them apart, so that marker is read. Markers are
skipped by exact patterns, with a note. A marker that an earlier release saved stays a record that no row explains, which is harmless: no data file has its name or bytes.

## Overrides

- The advice names single files, because a directory also covers large files whose ambiguity has not shown yet. Above 50 files it names their
  directory, since 115,000 flags exceed the limit of a command line. My first version did so also beside `--skip-ambiguous`,
  where `--assume-new DIRECTORY` saved the accepted files again; a list with any override now gets single files.
- `correction` was parsed as a boolean, and data frames write booleans as 0 and 1. Reading those as offsets would have made every row a correction of
  offset 0. Offsets are written `@N`; a bare number above 1 is one too.
- `--skip-ambiguous` is kept in the remaining manifest as `assume=same-name`. `saved` would let a row take a record of another name once a late file has taken its own.
- The advice is tested by running the printed command in `bash`, with quotes, line feeds and invalid UTF-8 in the names.

## import-status

My first plan was to read each group's keys and call the rule from the command. That would have been a second planner, with its own merging of rows, hashing
and ETags. `client.ImportMonitor` runs the importer's own check instead. The price is that each poll of `--wait` checks all files of the incomplete groups, so
the pause grows with the time that a scan took, and the versions of saved objects are cached between scans.

| One scan of 115,000 saved files of 100 bytes in 200 groups, 3 alternating runs on a busy machine | a8ff57eb | This design |
|---|---|---|
| With `sha256` | 1.0 to 1.2 s | 2.1 to 2.7 s |
| Without, so that each source is read | 1.7 to 2.1 s | 2.9 to 3.0 s |
