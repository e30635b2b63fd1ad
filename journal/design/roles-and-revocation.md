# Consumers, the audit log and revocation

| Case | Test |
|---|---|
| H3 | `TestConsumerRoleDestroysNothingAndDestructionIsLogged` |
| H4 | `TestSecuredCluster/a_foreign_group_id_is_refused_before_any_wait_for_min_offset` |
| G6 | `TestFollowSurvivesOrFailsWhenTheAuthorityIsReplaced` |
| D10 | `TestFilesOfOneNameAndARestoredLogGiveRightSumsOrAnError` |
| Revocation | `TestRevokedCertificateIsRefusedByEveryNode` |

## Whose cursor?

An owner stored with each cursor would be replicated state, and would leave existing cursors without one. Ownership by name
needs nothing: the certificate `alice` owns `alice` and `alice.*`. A plain prefix would give `alice` the cursors of `alice2`.

## Revocation

- A CRL file in each certificate directory is the standard, but one forgotten node keeps the hole open and nothing shows it.
  The list is in the catalog instead, nodes persist it, and the command waits until all live nodes report it.
- It only grows, so copies merge without versions, and `recover meta` rebuilds it from the nodes.
- Checking it on every request would add a lookup to each append. Connections are checked once and closed on revocation.
- Wrong guess: returning the revocation as an `*api.Error` from the dialer. gRPC passed it on with its details, the reporter
  took it for an answer of the meta leader, and nodes reported to a revoked former leader for ever (2 of 3 runs).

## A replaced CA

The client reread its own certificate but kept its root pool. `VerifyConnection` with current roots does not work for IP
addresses, because its `ServerName` is empty for them, so the client now takes a whole configuration per connection. For a
client that still trusts only the old CA, gRPC reports a failed verification like any refused connection; the credentials
wrapper records it, and the call fails once no node is usable.

## The example's imports

`tsdb` adds values, so equal files of two hosts are different data, and a moved directory is the same data. Neither the path
nor the bytes can tell these apart. It therefore requires a job ID.
