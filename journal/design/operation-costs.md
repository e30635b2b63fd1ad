# Operation costs

The time of each operation on an otherwise idle cluster, at two scales ten times apart. All figures are milliseconds, from 3
nodes on one 32-core AMD EPYC VM with one ext4 disk, on commit 99022a9, before the [segment log](../../docs/internals/storage.md#main-store):

    go test ./internal/testing/costs -bench 'Record|Log|Batches|Keys|Files|Groups' -timeout 1h

Short operations are medians of up to 201 calls, and bulk operations are single runs. CLI figures include the start of the
process, 15 to 25 ms. The other rows use the Go client unless they say HTTP.

One store with long logs has its own benchmark, of restart, cold reads and truncation:

    go test ./internal/storage/logstore -run NONE -bench KeptLog/segments -benchtime 1x -v -kept.records 20000000

## One record

Records are sideloaded from 256 KiB.

| | 1 B | 1 KiB | 32 KiB | 256 KiB - 1 | 256 KiB | 1 MiB | 10 MiB | 100 MiB | 1 GiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Append | 1.2 | 1.4 | 1.8 | 3.9 | 6.4 | 7.8 | 27 | 183 | 1,972 |
| Append with a key | 1.3 | 1.5 | 2.0 | 3.5 | 6.2 | 8.0 | 25 | 213 | 2,080 |
| Append, HTTP | 1.4 | 1.4 | 1.8 | 4.0 | 5.1 | 6.6 | 22 | 139 | 1,309 |
| Append, CLI | 25 | 25 | 25 | 27 | 27 | 33 | 56 | 180 | 2,042 |
| Leader read | 0.8 | 1.0 | 1.1 | 1.5 | 1.8 | 2.9 | 12 | 81 | 774 |
| Follower read | 0.5 | 0.5 | 0.7 | 1.2 | 1.5 | 2.2 | 11 | 80 | 954 |
| Leader read, HTTP | 0.8 | 0.8 | 0.8 | 0.9 | 1.2 | 1.3 | 7.1 | 71 | 486 |
| Follower read, HTTP | 0.4 | 0.5 | 0.6 | 0.6 | 0.9 | 1.2 | 6.4 | 54 | 522 |
| Read into a pipe, CLI | 25 | 26 | 24 | 24 | 28 | 30 | 47 | 149 | 1,952 |
| From the append's result to a follower's page | 0.6 | 0.6 | 0.7 | 1.3 | 0.6 | 0.6 | 0.7 | 0.7 | 1.4 |
| From the append's result to a subscription's page | <0.1 | <0.1 | <0.1 | 0.4 | <0.1 | <0.1 | <0.1 | <0.1 | <0.1 |

A page describes a sideloaded record without its bytes.

## One group of 100 B records

| | 100,000 records | 1,000,000 | 20,000 with keys | 200,000 with keys |
|---|--:|--:|--:|--:|
| Append all, asynchronously | 95 | 597 | 744 | 8,353 |
| Repeat those appends | | | 361 | 4,047 |
| `append --lines` | 322 | 2,758 | | |
| Read one at random | 0.8 | 1.2 | 0.8 | 0.9 |
| Read one at random, HTTP | 0.7 | 1.1 | 0.7 | 0.7 |
| Look up one key | | | 0.7 | 0.7 |
| Read all from the leader | 98 | 821 | 32 | 251 |
| Read all from a follower | 126 | 821 | 26 | 228 |
| Subscribe from the start | 48 | 437 | 15 | 117 |
| `read` | 145 | 1,058 | | |
| `read --json` | 454 | 3,997 | | |
| `read --follow` | 174 | 1,256 | | |
| `backup` | 228 | 1,727 | 69 | 374 |
| `backup` again | 240 | 1,761 | 71 | 373 |
| `restore` | 446 | 4,387 | 634 | 5,914 |
| `verify` | 38 | 118 | 29 | 128 |
| `fsck` | 42 | 236 | 44 | 176 |
| Restart after SIGKILL | 118 | 77 | 162 | 120 |
| Truncate all | 3.7 | 3.7 | 3.5 | 6.5 |
| Delete the group | 8.7 | 9.3 | | |

Appended in batches of 4 MB, a million records take 666 ms to write and 1,071 ms to read. Reading one of them takes 4.6 ms,
because the node reads its whole batch.

## One group of files

| | 1,000 of 256 KiB | 10,000 | 50,000 | 1,000 of 1 KiB | 10,000 |
|---|--:|--:|--:|--:|--:|
| Append, 64 at a time | 1,564 | 7,623 | 53,566 | | |
| `import` | | | | 184 | 1,397 |
| `import` again | | | | 97 | 697 |
| Read all, one at a time | 1,241 | 10,611 | | | |
| `read --raw` | 1,593 | 13,665 | | | |
| `read --output-dir` | 645 | 5,787 | | 381 | 1,845 |
| `backup` | 1,120 | 7,134 | | | |
| `backup` again | 79 | 358 | | | |
| `restore` | 2,663 | 23,954 | | | |
| `verify` | 485 | 4,582 | 22,462 | | |
| `fsck` | 365 | 3,547 | 35,220 | | |
| Restart after SIGKILL | 63 | 226 | 620 | | |
| Truncate all | 4.2 | 8.5 | 101 | | |

The column for 50,000 files comes from `-bench 'SideFiles/50000/(upload|verify|restart|fsck|truncate)' -scale 5`, which needs
37 GiB of disk. There, `fsck` takes twice as long per file as with 10,000, and truncation 2.4 times.

## Many groups

| Every group | 2,000 groups | 20,000 |
|---|--:|--:|
| Create | 100 | 735 |
| Open | 12 | 103 |
| Append one record | 17 | 83 |
| Subscribe | 11 | 101 |
| Append one record and receive it | 25 | 168 |
| List | 4.6 | 55 |
| List, HTTP | 9.6 | 87 |
| `group list` | 48 | 363 |
| `backup` | 1,740 | 7,621 |
| `restore` | 1,871 | 18,438 |
| `verify` | 100 | 761 |
| `fsck` | 62 | 391 |
| Delete, 64 at a time | 1,151 | 3,851 |

| One request | Among 2,000 groups | Among 20,000 |
|---|--:|--:|
| Create a group and wait for its leader | 6.5 | 6.8 |
| Delete a group, HTTP | 4.6 | 4.0 |
| Get a group's status | 0.8 | 0.6 |
| Set a cursor | 1.2 | 1.3 |
| Fence, HTTP | 1.2 | 1.1 |
| Append and receive one record, with all groups subscribed | 1.1 | 1.0 |
| `status` | 15 | 24 |
| Status page | 4.2 | 26 |
| `/metrics` | 3.3 | 11 |

[full-figures.md](full-figures.md#replicas-per-node) has the idle cost, restart and failover of such nodes.

## Limits per group

- Appends with a key or a condition cannot share a batch, and one client keeps 64 of them in flight per group: about 25,000/s
  here. Put several records in one `AppendBatch` to go faster. `restore` keeps the original batches, so it has the same limit.
- Side files that must keep their order, in `import` and `restore`, are staged in parallel and committed one at a time: about
  400/s. Different groups proceed in parallel.
- `backup` fetches each record once. A later run reads the files that it shares, to check them, and lists all keys again.
