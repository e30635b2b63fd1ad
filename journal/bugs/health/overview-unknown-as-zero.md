# The overview of an outage showed unknown figures as zero

- **Showed:** with the three replicas of a group killed, 30 HTTP appends got 503, and the page showed a green 0 failed writes and "no cursors".
- **Cause of the count:** failures were counted where an attempt ran. A node without a replica never counted, and a follower counted each of its
  own retries of one request. They are now counted once, where the response leaves the node that the client addressed.
- **Cause of the zeros:** sums over the nodes that answered looked like totals. `Judge` now says what is omitted, and the page, `status` and the metrics
  take it from there. The audit also found `keep all` for an unknown default retention, and the role `follower` for replicas of which none answered.
- **Options for the metrics:** dropping a series whenever it is incomplete would end a lag alert as soon as any group is unavailable. So only an
  incomplete 0 is dropped.
- **Not built:** counting the groups whose cursors were measured. Two nodes can report one group during a change of its leader, which would hide a missing one.
- **Test:** `TestOverviewOfAnOutageCountsEachRefusalOnceAndShowsNoUnknownAsZero`.
