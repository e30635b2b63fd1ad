# Ctrl-C on `producer | sidelog append` saved the cut-off input

**Found by** an independent model tester of the clients.

**How it showed.** In 15 of 100 attempts the partial record was saved, with exit code 0. After half a line, a rerun of `--lines --key` failed for good.

**Cause.** The signal ended the producer, which is a regular end of the pipe. The command's own copy of the signal cancelled its context
through two goroutines, often after the request was sent.

**Fix.** At the end of a pipe the command sends itself SIGWINCH and waits for it. An interrupt that was pending has a lower number, and has arrived by then.
A fixed delay would cost every append its time and still race on a busy machine. Go's default action runs in a handler too, and so races as well.
A producer that ends before this process is signalled cannot be told from one that has finished.

**Test.** `cli.TestPipeThatEndsAfterAnInterruptIsIncomplete`.
