# Keyed appends to one group

## Problem

One client made 13,700 keyed appends/s to one group, against 256,000 plain ones. The suspects were a batch and a Pebble lookup per key.
But the requests already shared messages and entries, and 13,700/s is 64 per commit of 4.7 ms: the limit was `api.MaxProducerWindow`.

## Options

| Option | Judgment |
|---|---|
| Several keys in one batch | A new entry field, cluster version 5, and a result per record, since any of them may be a duplicate. |
| A larger producer window | Earlier leaders refuse it. Every append scans the results, and every checkpoint writes them. |
| Several producers per group | No order between them. |
| **Let `min_sequence` pass pending keyed appends** | Chosen. No change of format or protocol, and it works with nodes of a8ff57eb. |

A leader looks for the key before it checks `min_sequence`, and a key's record names the attempt that wrote it. So a keyed append needs
its row in the producer table only as its successor's predecessor. Beyond 64 in flight, a request sets `min_sequence` to its
`previous_sequence`. That takes effect only if it enters the log, which by induction requires all earlier pending ones to be there. Their retries find their keys.

- All pending batches must have keys. One without ends the deep pipeline until it has its result.
- A duplicate of an older key breaks the chain, and everything behind it is resent. The depth therefore restarts at 64, and grows by one per success.
- The depth is limited to the 4 MiB of a plain pipeline, so that a stalled group does not fill the stream's 16 MiB.
- The price: if the key is evicted before the retry, by 250,000 keys of other writers, the call ends as `unknown`. It is never appended twice.

The first test, with random faults, caught neither of two mutants of this rule. `TestDeepPipelineSurvivesALostMessage` places its faults, and catches both.

## Where the leader's time goes

CPU time in µs per append, from profiles of 4 s on the shared machine. Each of the first four rows is serial for a group.

| | Deep pipeline | With one sorted lookup pass |
|---|---|---|
| Key lookup | 11.2 | 6.0 |
| Worker: sequence, apply, three maps of pending keys | 6.3 | 7.0 |
| Committer: two Pebble rows per key | 4.3 | 3.8 |
| Stream receiver | 2.4 | 2.4 |
| Compaction | 2.1 | 3.6 |

Each `Get` opened every table again, and skipped the filters of the lowest level. The sorted pass moved one iterator forward over a queue's hashes.

## Results

Keyed appends per second of 4,096 blocking callers, 5 s, three nodes with four cores. A separate machine, alternating; its host withheld 41 to 505 CPU seconds per run.

| | One group | 200 groups |
|---|---|---|
| Before | 17,100; 15,200; 6,200 | 102,000; 94,000; 65,000 |
| Deep pipeline | 54,400; 23,700; 59,200 | 88,000; 41,000; 43,000 |
| With the sorted pass | 33,600; 54,200; 38,400 | 66,000; 43,000; 93,000 |

The 200 groups have 41 calls each, so the deep pipeline does not apply to them: that column shows the noise. The shared machine gave 62,000 and 84,000 for one group, one run each.

The sorted pass showed no gain in that noise, so it was removed: see the commits "Look a queue's keys up in one sorted pass" and "Remove the sorted key lookup".
The goal of 120,000/s needs every serial stage below 8 µs, and the lookup takes 11. Time the sorted pass again on a quiet machine, also with 10 million keys.
[The key filter](key-filter.md) has since removed the lookup.
