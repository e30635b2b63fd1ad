# Package layout, and the size of the source

## Layout

depguard enforces the layers of [the architecture page](../../docs/internals/architecture.md#packages). Some code is not where its name suggests:

| Code | Why it stays there |
|---|---|
| The recovery protocols, in `placement` and `placement/control` | They change the controller's private state in its turns. `recovery` has only what needs no cluster: reading lost stores and merging logs. |
| `logstore/salvage*.go` | It decodes the store's private keys and blocks. |
| `localpath`, which has one file | The client uses it, and must not import Pebble, as `localfile` does. |
| `wakeup`, `clock` | Several layers use them. |

"Frame" means only a message on a connection, and "copy" only a group in a backup. The wire method `ReadCopy` and the chaos fault `last-frame-damage` keep
their names, because peers and scripts use them.

## The search for redundant code

The source has grown by a tenth since release a8ff57eb, with its own Raft, import jobs, side directories and the route table.

| Search | Result |
|---|---|
| `deadcode`, `unused`, `unparam`, and a count of the references to each exported name | Fewer than 50 lines |
| Duplicate blocks | None of a size worth a function |
| The CLI's commands | Their arguments now follow from the usage line, and four wrappers open the client: 190 fewer lines |
| Hand-written bounded loops of goroutines | `internal/parallel` |
| One guard for all peer RPCs | It saved 19 lines and added a level of indirection, so it was dropped. |
| Special cases of recovery | None could be shown to be redundant. |

A much shorter source therefore needs fewer features.
