# Emulated links and degraded-node faults in the benchmark

## Problem

Nodes do not pace loopback connections, so no local run or test exercised the network path, and a gain of 1.4x on one
machine gave nothing on 30. Degraded nodes could only be reproduced on separate machines.

## Options

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Rate limit | A veth pair per host, with `tbf` on both ends, on a bridge. | A TCP proxy ends each connection, so windows and round-trip times would not see the queue. `chaos` keeps its proxy, since it checks results and not speed. |
| Delay and loss | A relay between two TAP devices, in the path only while a link needs it. | `netem` is missing from the test machine's kernel, as are `fq` and `fq_codel`. |
| Clean-up | Unnamed namespaces inside a user namespace, which end with their processes. | `ip netns add` needs root and survives SIGKILL. |
| The client's namespace | The command runs itself again in it. | `setns` in every dialer, HTTP's included. |

`bench link` on three emulated links of 1,000 Mbit/s received 109 to 111 MiB/s each, with both directions busy. The
computed roofline is 114 MiB/s, so `link_efficiency` is about 3% too low rather than too high.

## Do the faults reproduce the known effects?

One run each against e5d310c: 4 nodes, 40 groups, 300 writes/s and 10 MiB/s of imports, on a heavily loaded machine.

| Fault | p99 before, and from 5 s after | Other |
|---|---|---|
| `delay` | 60, 508 ms | No leadership moved. |
| `stall` | 52, 1,712 ms | The same. |
| `slow-disk` | 63, 1,843 ms | The same. |
| `flap` | 52, 69 ms | A write waited 1.6 s. |
| `trickle` | 25, 53 ms | Goodput fell from 10 to 6 MiB/s; an import was still waiting after 9 s. |
| `unwritable-side` | 78, 77 ms | The node gave up all 10 leaderships, and no import failed. The injected error is EIO; a read-only directory gives another. |
| `slow-link` (6 nodes, the default load) | 70 ms, infinite | 31,795 writes failed; 301 of 334 leaderships stayed. |

## Wrong guesses

- Trickling uploads without a group ID and mostly without a size had no effect. With 8 MiB each, they blocked only large imports,
  because admission has a queue per size class. They now declare sizes of both classes.
- A disk of a fixed 200 MiB never filled under a light load. The fault now shrinks the disk relative to its use.
- With a ramp of 5 s, goodput before a fault was 36 MiB/s and after it 141: the first of 200 imports had hardly finished. That
  would pass any check of the ratio. The ramp is now 10 s, and both phases also report the bytes sent.
- Unpaced imports on the fault layer are no baseline: 6 nodes sent 161 MiB/s and finished 5 in an 8 s window, against 266 and
  194 without it. Disk faults therefore pace the imports.
- `--sustained-probe` sized its files by all imports in flight, although most of them wait in a queue and store nothing.
  The "91% of the sustained bandwidth" in [admission.md](admission.md) came from that probe, and is withdrawn.
