# What limits the small write

This continues [flat-replica.md](flat-replica.md#high-rates-again), whose one run suggested that a smaller batch brings the high rates inside the bound. **It does not, and nothing was changed.**

## Method

One cluster of 3299f106, with 20,000 groups, switched its variant every second on a separate 32-core machine. Each of two series had three runs per load, with 3 to 8 seconds per variant.
The first series rotated the variants in a fixed order, and its host withheld 6 to 69 vCPU-seconds per 70 s. The second shuffled them, and its host withheld at most 10.
The runs skipped the final read-back and `verify`. No request failed. Percentiles are in ms, and pool a variant's seconds. µs are those of a node, per write and replica.

## Passing a batch on earlier

A node holds appends until its tick, or until they have 128 KiB. The variants lower that size, or add a limit on their count, which leaves large records as they are.

| 300,000/s, uniform | p50, first series; second | p99 | µs |
|---|---|---|---|
| Unchanged | 12.2, 11.8, 11.9; 13.3, 11.3, 13.1 | 24, 25.1, 23; 49, 23, 29 | 15.8-16.5 |
| 64 KiB | 12.6, 10.0, 10.1 | 28, 20, 21 | 16.4-16.5 |
| 32 KiB | 10.4, 9.5, 10.4 | 21, 21, 23 | 16.8-17.5 |
| 128 appends | 11.6, 9.4, 9.2; 12.9, 9.2, 10.8 | 28, 22, 20; 144, 19, 26 | 16.9-17.4 |
| 64 appends | 10.4, 10.1, 8.8; 10.5, 9.0, 10.6 | 29, 123, 19; 84, 22, 24 | 17.1-18.3 |

| 150,000/s, Zipf | p50 | p99 | µs |
|---|---|---|---|
| Unchanged | 9.4, 9.1, 8.3; 8.8, 8.5, 9.0 | 15-17 | 12.3, 12.1, 11.6; 12.8, 11.4, 12.0 |
| 32 KiB | 7.5, 8.1, 6.8 | 13-14 | 12.9, 13.7, 11.8 |
| 64 appends | 7.5, 7.4, 6.9; 7.4, 7.2, 7.7 | 12-14 | 12.8, 13.6, 11.8; 12.7, 12.3, 13.2 |
| A tick and a client period of 2 ms | 6.3, 6.3, 6.0 | 11-12 | 15.4, 16.7, 14.5 |

| Full load, second series | MiB/s sent@p99 |
|---|---|
| Unchanged | 493@38, 580@45, 552@35 |
| 128 appends | 463@47, 530@35, 605@53 |
| 64 appends | 482@45, 608@40, 480@58 |

A smaller batch lowers the median by 1 to 3 ms, and costs 5 to 9% more CPU time, which loses the target of 12 µs. With either count, three of six uniform runs are inside the bound, as without.
32 KiB had three of three, but only in the first series; at these loads it lies between the two counts, and it also splits batches of larger records, which was not timed.
The full load's runs do not show that imports lose nothing. Commit d47a57cc has the limit of 64 appends, and 27966385 removes it.

The median under load is the price of the tick: halving it gives back 2 to 3 ms, for 25 to 38% more CPU time.

## 600,000 writes/s

No smaller batch met the bound. In the first run, all variants had a backlog of about a second for 33 s, and the second run had one in some seconds.
Client batches of 32 KiB instead of 128 gave a p99 of 1,507, 33 and 29 (unchanged: 1,245, 885 and 60); the pooled figures show which seconds met a backlog.
The load writes about 480 MB/s (computed), and this virtual disk [sustains 395 MiB/s on new blocks](round-figures.md#measured-on-99022a9-and-not-repeated). I infer that this was the cause.

In the third run, the median second's p99 was 25 to 30 for all variants. The nodes used about 12 cores together. In a profile, workers take 48%, the committer 13%, the scheduler 11%,
peer connections 9% and the collector 4%.

| Variant | Result |
|---|---|
| The client holds a group's next batch back from 32,768 pending calls instead of 4,096 | p50 12.2 instead of 15.4, and p99 25 instead of 60, for 9.2 µs instead of 7.0 (the third run only). That rule protects the capacity in an overload, so it stays. |
| With that and 128 appends: `GOGC=1600` in nodes and client, separate runs of 8 s | p99 39, 29, 26 instead of 44, 34, 23, at twice the RSS |

## The client and the generator

At 150,000/s the process took 12.1, 12.0 and 11.1 µs per write. In the seconds in which the generator's target answered at once, without the client, it took 4.6, 4.7 and 4.3.
**The difference is 7.5, 7.3 and 6.8 µs** (target: 8), and includes the 32 subscriptions and the ledger. It is a lower bound where the generator sleeps more often without work.

One profile on a busy machine gives the upper bound. The append path has 36%, gRPC's connections 10%, subscriptions 6% and the generator 28%. The scheduler and the collector, which serve all of them, have 20%.
So the library takes 52 to 72% of 12 µs, or 6.3 to 8.7. Its largest functions, with about 3% each, are the first access to the group in the caller and in the receiver. The client was not changed.

## 12 nodes

One run of 4 s at 60,000/s took 49 µs (target: 45). In its profile, 52% of the samples are in system calls. The scheduler and its monitor take 28%, the committer 22%, workers 20% and peer connections 15%.
All but the workers are costs per wake-up, commit or packet. Only a longer tick is known to lower them, and it raises the median.

## Live heap

One sampled heap profile of the meta leader with 20,000 replicas: `addReplica` holds 30 MB, descriptors 5.5 to 13, and leader state 8.5. The replica alone is 1.8 KB in its size class,
so 2 KB needs a smaller representation of an idle replica. The controller and the catalog hold more than 25 MB besides.

## Keyed appends

Range deletion cannot change the measured ratio: 9 million keys in 200 groups are 45,000 each, so no key is evicted or expires during the run.

One run, 200 groups, three nodes with four cores. Each 5 s had 232, 228, 227, 173, 158, 148, 137, 132, 155, 175 and 150 thousand appends/s, ending at 9.6 million keys.

| CPU-seconds of all nodes in 4 s | At 2 million keys | At 9.3 million |
|---|---|---|
| All | 36.4 | 43.5 |
| Workers; committer | 10.2; 7.0 | 7.2; 6.5 |
| Compaction and flush | 10.1 | 7.0 |
| `Store.GetKey` | 0.45 | **7.65** |

I had expected compaction to grow most. Of these parts, it is the lookup: by calculation 1.5% of the new keys pass [the filter](key-filter.md) at that size, and each then opens many tables.
Twice the filter (`keyFilterShareDivisor` 8, 12 MiB more) would pass about 0.25%. **That was not timed.** It would not explain the fall from 4 million keys on, where the filter passes about 0.1%; those seconds have no profile.
