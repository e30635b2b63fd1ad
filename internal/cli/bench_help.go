package cli

// benchHelp is the long description of the bench command. docs/performance.md defines its figures.
const benchHelp = `Runs bulk imports beside small writes, tailing readers and truncation, on a temporary
local cluster or, with --addr, on temporary groups of an existing one. It then reads
back what is left, verifies the cluster and deletes its data.

Small writes run through the phases --idle, --warm-up, --small-only, --ramp (imports
start) and the measured window of --duration. A short window underestimates goodput.
A failed request has infinite latency, which JSON shows as 1000000000 ms. The exit
code is 1 if any check fails, or a replica is unreachable at the end.

Rates and limits are totals over all clients. Give every client the same flags apart
from --client-index, and clocks that agree to well within a second.

--mixed sends three log-uniform size classes: small writes of 64 B to 4 KiB, 200
medium records/s of up to 1 MiB, and imports of up to 64 MiB.

--node-consumers measures a database on the nodes' machine. With --addr, it links only
if --dir is below every node's --export-dir, and otherwise downloads.

--link-rate needs Linux, ip, tc and permission to create user namespaces. Delay and
loss also need /dev/net/tun, and can add 1 ms to each hop. The host's network is
unchanged.

Faults after which the node restarts:
  kill, power-loss  The node stops for --fault-duration.
  destroy           The same, and it restarts with an empty directory.
  zone-kill         The node's whole zone is killed, and starts as after a reboot.

Faults that last until the window ends, by default on 6 nodes for a 30 s window:
  leader-kills      Every 10 s, the hottest group's leader is killed for 3 s.
  zone-reboots      The zones reboot in turn under maintenance, each down for 5 s.
  zone-reboot-kill  The node is killed while another zone is down for its reboot.
  delay             The link adds 50 ms and loses 2% of the packets each way.
  slow-link         The link has 100 Mbit/s, or a tenth of its rate if that is less.
  flap              The link is down for 4 of every 8 s.
  stall             The process is stopped for 700 of every 750 ms.
  slow-disk         A sync takes 200 ms longer, and a write 20 ms.
  full-disk         The disk shrinks until a tenth is free.
  unwritable-side   Creating or writing a side file fails.
  trickle           450 uploads send one byte every 10 s.

Link faults default to --link-rate 2000, disk faults to --import-rate 100, and zone
faults to --nodes 9 in 3 zones. Goodput does not wait for a degraded node's replicas.`
