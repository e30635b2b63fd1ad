# The cluster version

## Problem

Most fixes of this round change replicated state. Commit 99022a9 decodes an unknown command as an empty one and skips it,
so a mixed cluster would diverge without any error. It also offers no hook: it reports no version, and the only things that
it refuses are an unknown `format_version` in `store.json` and a handshake without a shared wire version.

## Options

| Option | Verdict |
|---|---|
| Raise the directory format at the first start of the new binary, and activate when all report it | One step, but no node could go back during a rolling upgrade. |
| Activate as soon as all stores report support | A store can restart with the old binary between its report and the activation, and then receive a new command. |
| An operator's `finalize` command | Safe, but the fixes would stay off under defaults. |
| Two automatic steps: all support, so each requires; all require, so it is active | Chosen. It costs about two report intervals. |

The two existing refusals do the enforcing: "requires version 2" means format 2 in `store.json` and a minimum wire version
of 2. Sessions that predate the step are closed before their next frame, because a store that was marked lost while it could
still reach its peers is not waited for.

Both numbers are in the catalog, so that they are ordered with the registration of stores; a deposed meta leader that has not
seen an old newcomer cannot commit them. Nodes report them too, so `recover meta` keeps them. `init` starts at the lowest
version that the probed nodes support, or a new cluster would refuse new features for its first seconds.

Only proposing and sending are gated. Applying depends on the entry alone, since replicas learn of the activation at
different times.

## Unknown fields

Protobuf keeps unknown fields, so the check is for any such field, not only for an unknown command: a new field of a batch
is as dangerous. Plain appends check two lengths; commands and catalog mutations are walked by reflection.

## Test

`TestSecondReleaseUpgradesOneNodeAtATimeUnderLoad` builds the previous release from the history (99022a9 for version 2,
e5d310c for version 3), and takes one node back in the middle.

## Peers of 99022a9 are refused

Wire version 1 and the client's fallback for a leader without `CheckImport` are gone. Cluster version 1 is not: a stopped cluster of
99022a9 restarts at it, and stays there while a member is down. Every gate on what is proposed or stored therefore remains. A store of
format 1 still offers wire version 1 in its hello, because 99022a9 would otherwise refuse first, without the upgrade step.
