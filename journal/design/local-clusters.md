# Ports and process lifetime of local clusters

**Problem.** Many test binaries start real nodes at once, kill them, and restart them on the same address. A test binary
can itself be killed. The options were compared by reasoning, not measured.

**Ports.** Listening on port 0 yields an ephemeral port, which any outgoing connection can take while the node is down.
A random port below the ephemeral range avoids that, but a second test binary can pick it during the restart. Lock files
close that gap and leave files in a shared directory. Chosen: the parent binds a UDP socket with the same number. It does
not conflict with the node's TCP listener, excludes every other parent, and is released by the kernel.

**Lifetime.** `Pdeathsig` kills a node when its parent dies, but "parent" means the forking thread, which the Go runtime
may end. Each child therefore has a goroutine locked to its thread until the child is reaped: 300 idle threads for 300
nodes. A pipe that the node watches would be portable, but it needs a switch in `serve` and does not end a paused node.

**Cores.** With more nodes than cores, each node gets `--max-procs`. `GOMAXPROCS` in the environment would be lost when a
script restarts the node from `cluster.json`.
