# Creation and deletion by name

## A creation with another replica count

`group create --replicas 5` of a group with 3 succeeded silently, so its caller relied on a durability that the group lacked.

| Option | Result |
|---|---|
| Resize | A program that creates its groups at each start would undo an operator's `group set`. |
| Refuse any difference | That program would fail after `group set --replicas 5`. Released clients send 3 also when the user gave no count. |
| Only report it | A script still sees success. |
| **Refuse only if the group has fewer** | Chosen. It needs no new field, and the entry node checks it, so it also works with an older meta leader. |

HTTP ignored the bodies of commands, so `-d replicas=5` and `-d group_id=7` had no effect either. Such a body is now refused.

## A delayed `DELETE` without `group_id` or `catalog_version`

Take two histories. In one, a client sends the request and gives up, the name is deleted and created again, and the request then arrives. In the other,
a client sends it after that creation. The node has the same state and reads the same bytes, so it must delete in both or in neither. The same holds for every write by name.

| Option | Result |
|---|---|
| Require `group_id`, always or for a reused name | It refuses the second history, which is the documented request. |
| Answer with a redirect to the pinned URL | Only a live client follows it, so this is safe. It breaks every client that does not follow a 307 of a `DELETE`, which default routing never requires. |
| Check whether the connection is closed | The close is delayed with the request, or ends at a proxy. |

So the request stays as it is. `TestNoWriteReachesTheSuccessorOfItsPinnedGroup` checks that `group_id` protects all eight routes.
