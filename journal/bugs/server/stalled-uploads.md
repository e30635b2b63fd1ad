# Stalled HTTP uploads blocked all imports

Found by an independent model tester of storage.

## How it showed

With `--memory 512MiB`, 150 HTTP uploads that stalled after 1,000 bytes kept another client's import of 1 MiB waiting for more than 30 s.

## Cause

At its limit of slow uploads, a node fails the one that has stalled the longest, and counts its chunk as free. But that upload's pending read
of the body still held the chunk. A gRPC read ends with its stream. The HTTP handler went on to discard the body, so the read lasted for its
own 30 s. A goroutine dump showed 32 such reads beside 24 live ones, which together held the whole pool.

## Fix

When an HTTP upload fails, its pending read gets a deadline 2 s after its start. For an upload that was failed for stalling, that is at once.

Ending every such read at once would reset the connection of a client that is still sending, which would then miss the error.

## Cost

A client that pauses for 2 s while its upload fails gets the response and a closed connection, and its remaining bytes are not discarded.

Uploads beyond the limit still start in order, and each keeps its slot for 2 s. The case now takes about 10 s. A shorter time would fail
honest gRPC clients, which show progress only once per MiB.

## Test

`server.TestStalledHTTPUploadsBeyondTheChunkPoolBlockNoUpload`

Its nodes are separate processes. In the test process they counted the heap of all parallel tests against their 512 MiB, and from 320 MiB on
they refused the test's group with 429.
