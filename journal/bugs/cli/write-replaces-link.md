# `snapshot get` replaced a symbolic link or a named pipe

**Found by** an independent model tester of the clients.

**How it showed.** The command exited with 0, while the link's target kept the old state and the pipe's reader got nothing.

**Cause.** It renamed a new file over the path, whatever its type. `import --remaining` did the same to a link.

**Fix.** Both replace the link's target, and refuse a file that is not regular. An independent model reviewer showed that `/dev/stdout` then replaced
the file to which the output was appended, and a second one the same for `/dev/stderr`. A link to any open descriptor's file is refused too.

**Test.** `localfile.TestDurableWriteReplacesNoLinkOrPipe`.
