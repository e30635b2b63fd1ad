# Baseline

The tag `baseline` is ba28092ad031f6c00da680e1771190564af77fff, the first commit that ran the main job end to end and
passed its crash checks. Speed work is measured against it; current figures are in
[performance.md](../../docs/performance.md).

## Main job

`sidelog bench --duration 60s`: 2,000 groups, 20,000 small writes/s and 200 imports in flight. One run each, at a0b1368,
shortly before the tag. The machine was a 32-core VM with one ext4 disk and other work on it (load average 13 to 38).

| | 3 nodes | 12 nodes |
|---|---|---|
| Import goodput | 250 MiB/s | 317 MiB/s |
| Disk bandwidth in the same run | 1,369 MiB/s | 1,117 MiB/s |
| Disk efficiency | 0.55 | 0.85 |
| Small writes, p99 | 33.0 ms | 46.3 ms |
| Largest RSS | 476 MiB | 452 MiB |
| Elections, wrong bytes | 0, 0 | 0, 0 |

Neither run was inside the latency bound. Write amplification was 1.043 on 3 nodes. The disk probe of that time did not
overwrite files, so its bandwidth is lower than today's roofline.

## Crashes under that load

At the tag, `bench --fault kill` and `--fault power-loss` ran on the hottest group's leader and on all three nodes. In all
four runs every acknowledged record read back, and `verify` and `fsck` found no orphan, no dangling reference and no
drift. The leader's groups took writes again after 383 ms (kill) and 729 ms (power loss).
