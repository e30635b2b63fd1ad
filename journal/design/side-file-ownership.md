# Side-file ownership

## Problem

A side file's name, (group, index, term), does not identify its content or its life cycle. An entry can be
overwritten and appended again while its unlink is queued. One payload can be proposed at two indexes. A rename can
be visible before the directory sync. Staging cleanup can run between upload and append, and a damaged file must be
replaced while readers use it. Each of these turns "the name exists" into a dangling reference or wrong bytes.

## Decision

Every name in the side directory has exactly one owner in memory, registered before the name is created and removed
after it is unlinked. Only `Recover` learns anything from the directory.

| Owner | Names | Leaves this state |
|---|---|---|
| `Writer` | one staged name | when its sync succeeds, or at its first error |
| `payloadState`, one per (group, manifest) | one staged name, or one or more links with reference counts | when it has no pin and no reference; a staged payload 10 s later |
| `orphan` | one name, whose content is never used again | by unlink |

One mutex guards all of it, and is not held across a write or a sync. A `busy` flag per owner and a condition
variable cover renames, opens and unlinks, so a slow unlink delays only a link of the same name. A mutex held across
I/O would also stop virtual time in `testing/synctest`.

| Case | Handling |
|---|---|
| Link of a name whose unlink is queued or running | Link waits for that unlink or does it itself. The queue entry is compared by identity, not by name, and becomes a no-op. |
| The name is referenced with the same payload | The count rises. The directory is synced anyway, because the first rename may not be durable yet. |
| The name is unreferenced, but another payload that is pinned has it | That payload loses the name. If it was its only one, it is renamed back to a staged name. |
| The name is referenced with another payload | An error; Raft's log matching excludes it. |
| One payload at two indexes | A hard link. The last name carries the space charge. |
| Grace period against `Acquire` | Both decide under the same mutex. |
| Failed file sync | The file is discarded; the payload was never visible. |
| Failed directory sync | The store stops and unlinks nothing more. Directory syncs never overlap, because the kernel reports an error to only one caller. |
| Damaged payload | Finishing a fresh copy replaces each name by link plus atomic rename. The state object and its pins stay. A generation number discards errors from descriptors of the old file. |

## Options rejected during design

None of these was built, so they have no numbers.

- **One state per inode, and a `Repair` call that moves references to the new copy.** The first API had this. A pin
  on the damaged copy would then have no name, and an unstable entry could not link it. With one state per manifest,
  repair is an ordinary fetch and the call was removed.
- **Reviving a payload whose unlink is queued.** It saves a fetch in a rare case, but after a failed unlink the name
  may or may not exist, which needs a third link state. A caller that expects an entry to return keeps a pin.
- **A grace period for released files.** At 1 GiB/s it holds 10 GiB, and truncation must free space promptly.
- **Permanent damage marks for EIO.** One transient error on every replica would leave no source for repair.
  `Verify` clears the mark when the file passes.

## Evidence

`TestOwnershipUnderConcurrencyAndPowerLoss` runs three clients on six names and four payloads, with injected delays
and read errors. It checks a crash image before every mutation, then recovery, then that releasing everything returns
all counters to zero. 300 seeds passed four times (`-seed-count 300`). A seed fixes the operations but not the
goroutine interleaving, so a failure may need `-count` to recur.

`BenchmarkRecover`: 100,000 files on tmpfs in 0.70 s, on a 32-core machine at a load average of 22. Recovery lists the
directory and stats each referenced file. A cold disk cache was not measured.
