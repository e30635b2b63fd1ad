# No connection outlives what it relied on (Q6, Q7, R5 to R7, U3)

Both outages had one cause: gRPC redials only a broken connection, and a connection on which every call is refused is not
broken. The retries themselves kept it from going idle.

## Certificates

| Option | Result |
|---|---|
| Callers redial after `permission_denied` | Needs code in every caller, third-party ones included, and misses peer and append streams, which have no call to refuse. |
| gRPC's `MaxConnectionAge` | Covers one of three protocols, breaks streams all year, and still refuses calls until the age is reached. |
| **The node closes the socket** | Every caller already handles that. Revocation had the registry of connections. |

- A sweep every 500 ms replaces timers, which run on the monotonic clock. It also sees a CA leave `ca.crt`, so replacing the CA no longer needs restarts.
- Between expiry and sweep the refusal is `unavailable`: `permission_denied` would end a call whose client has a renewed certificate.
  Without one, the next handshake fails and the call ends with `permission_denied` as before.
- The cost: a node whose certificate expires unrenewed now also loses its open Raft connections. They used to last until they next broke.
- The issuer of a revocation is a hash of the issuer's name and key identifier. Both are in the signed leaf, so `revoke FILE` needs no CA
  file. Two CAs with one name and no key identifier collide, which errs towards refusal.
- Before version 3 the issuer is dropped. Refusing would leave a stolen key valid during an upgrade.

## Names

| Option | Result |
|---|---|
| Resolve every open name periodically | Steady DNS load, and closes healthy connections behind a name that returns rotating subsets. |
| gRPC's DNS resolver | Resolves again only after a disconnect, and serves neither the peer protocol nor HTTP. |
| Close whenever the wrong store answers | A node that wrongly advertises another's address would cut the leader's connection to that one at every report. |
| **Resolve again after a failure, and close only if a new connection could go elsewhere** | Costs nothing for IP literals or while calls succeed. |

IP addresses are tried in order of their last failure, 200 ms apart. Round robin would not do: the connections of a peer session must all reach one process.
The hook is in the connection's `RemoteAddr`, the one thing that TLS, gRPC and HTTP all pass on. That needs a wrapper, which nearly turned off pacing
for every named address: `tcpwindow` asserted `*net.TCPConn`, and loopback tests are never paced.

Each part was disabled alone: the sweep, placement's recheck, the client's recheck, the transport's demotion and the HTTP probe's check each fail a test.
The transport's first survived the whole-cluster test, because placement shares its dialer and demotes for it; it has its own test now.

## Subscriptions

The calls' share held about 183,000 subscriptions, and 30 consumers of 20,000 groups need 200,000 per node. One run each, 3 local nodes:

| Nodes | Delivered of 600,000 | Time |
|---|---|---|
| 99022a9 | all | 4.3 s |
| e5d310c, new client | 543,660; the rest end with `overloaded` | 11.7 s |
| Calls' share of 160 MiB | all | 4.0 s |

Raising the share to 5/64 broke the fifth that every budget leaves free, and taking it from another share would refuse other clients. So the
default budget grows by 80 MiB where the machine has room, and an explicit `--memory` is divided as before.

Only subscriptions end after 10 s of `overloaded`. They have no deadline, and their capacity can be held for good. Uploads are legitimately
refused for longer, and every other call ends with its context and names its last failure.

## Review

Each of these has a test that failed before its change.

| Finding | Change |
|---|---|
| Any error of the client's probe counted as a wrong node, so a congested connection was closed with its uploads. | A timeout counts only if the node's pings go unanswered too. |
| An alias with several IP addresses never equals the advertised address. | The addresses must match only once a route has named that one. |
| One lookup without the connection's IP address closed it. | That takes a wrong node, or six equal lookups after failures. My first version took only a wrong node, and would never have left a former holder that still advertises the name. A cache that keeps one subset through 3 s of failures still looks like a move. |
| Two refusals with an outage between them ended a subscription. | Refusals more than 6 s apart start a new series. A reset at any other failure would never end a group with one dead replica and two full ones. |
| A test node failed with "address already in use". | `ReservePort` listened to check the port, and a child forked meanwhile held that listener until its exec. It only binds now. |
