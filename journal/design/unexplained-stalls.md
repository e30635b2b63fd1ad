# Three reported stalls

None led to a change of the product.

## No group status for 40 s after a partition

The reproduction's TCP proxies read all of `/proc/net/tcp` before they forward a new connection. On a busy machine that took 2.4 s in the median and up to 20 s,
and a peer's handshake times out after 5 s. With three copies on one core, even `init` failed. With a lookup of the single socket, the three copies passed.
A delay of 5.5 s for each connection after the partition gives exactly the reported failure, and one of 2.4 s does not.

## One group's appends stalled for 30 s after a restart

Not reproduced in 1,545 kills and restarts of one node of three, with 60 to 2,000 groups, of which 24 were busy. Appends were inline and sideloaded, through the Go client and HTTP.
The node was down for 0 to 15 s. Some runs had one core, a new cluster, or creations and leader moves around each kill. The longest append took 6.0 s.

Two timers have that length. A follower forgets a live but silent leader after three sweeps. The Go client's search for a leader skips a node for
`leadershipLossTimeout`, which matters only if no other replica that it reaches names that leader.

## Elections after slow disks

`voteWaitTicks` is at most 51 s, and the next campaign follows within 4 s. The manual allows a minute for a failover.
In 1,200 simulations of 3 and 5 voters, commits took up to 30 s or hung, for 5 to 205 s, and in three of four the leader failed.
After the last slow commit, the group had a leader within 1.2 s in all but two, which took 6.2 and 6.6 s.
A split vote at the longest wait would exceed the minute; none occurred.
