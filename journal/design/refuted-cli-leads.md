# Leads on the command line that the manual covers

Independent model testers of the clients and of the operator's tools reported these. Each was run on three real nodes.

| Lead | Run | Why it stays |
|---|---|---|
| `verify --prefix _` exits with 0. | It verifies `_meta`, and exits with 1 for that group once a node is down. `--prefix _x` exits with 1. | A group has that prefix, and no user's group can. |
| `fsck` exits with 0 after altered bytes. | All 96 flips in records gave 1. Of random flips, 19 of 80 in segments, 50 of 50 in WALs and 80 of 80 in `log-tail` gave 0. The node was started with 20 of those, after stops and kills. It kept its store and served its records with its peers paused, the last one once they had resumed, and `verify` passed. | No accepted flip cost data. `fsck` does not report damage that a start bypasses through a copy or a replay. |
| `safe-to-stop --wait` fails at once for a new address. | For about 4 s after the node's start it exits with 1 and "no node has the address", and then with 0. | The answer is true and refuses the stop. Waiting would delay the error for a mistyped address by `--timeout`. |
| `read --follow` outlasts `--timeout` on a dead cluster. | With `--timeout 3s` it still ran after 12 s, printed `retrying:` with the cause, and delivered the next record after the restart. | "An idle `--follow`" never times out, and consumers may rely on it to outlast a restart. |
