# `examples/tsdb` of release 9e0eb49 saved `/dev/stdin` again after this release had imported it

- **Found by** an independent model tester of backup fixes.
- **Showed** on real processes: the same command counted its rows twice. So did a rerun of this release at another descriptor, if the earlier one had saved `/dev/fd/0`.
- **Cause:** 69edd837 and c84d8a2f saved every unnamed pipe as `63`. The release looks only for the base name, and this one looked only for three names.
- **Fix:** a pipe is saved under its base name again. Each range is first asked for `stdin` and `0` to `255`, apart from the names of the other inputs.
- **Cost:** 257 queries for a pipe in each range. A file with such a name from another run of the job is taken for the pipe, which is a conflict unless its rows are equal.
  A descriptor from 256 on is still saved as `63`.
- **Open:** the lookup and the import are two steps, so two concurrent runs at different descriptors can both save their rows, as in the release (`TestConcurrentImportsOfAPipeAtTwoDescriptors`).
  The common name had prevented that, but a record has only one name. An expected offset would starve the import beside other writers.
- **Tests:** `TestRerunRecognizesAPipeAtEachPath`, and `TestUnnamedPipeIsFoundFromEachDescriptor`, which replaces the test of the common name.
