# Tests by subject, under one limit on parallelism

**Problem.** `cmd/sidelog` held most tests on real processes in one package, which took 247 s at `-parallel 12`. `go test` applies `-parallel` to each
package, so six packages could start six times as many nodes, and starved nodes already made tests fail.

| Option | Why not |
|---|---|
| `-p 1` for `test/` in CI | A plain `go test ./...` would still run them together, and each package's last tests would run alone. |
| Divide `-parallel` among the packages | The largest package decides the time, while the others' shares stay idle. |
| Take a slot in `StartCluster` | A test with two clusters, or a parent that waits for parallel subtests, can deadlock. |

These were reasoned, not timed.

**Choice.** `devtest.RunInParallel` replaces `t.Parallel`, and takes one of `-parallel` slots that all packages of one `go test` share. A parent gives up
its slot when a subtest asks for one. With two packages and `-parallel 2`, at most 6 nodes ran at once. A test's reported time now includes its wait.

`go test` starts packages in path order, so `test/` would start last and prolong CI. `.ci/run` runs it beside the other packages instead.
