# Time that a majority agrees on

**Problem (C1 to C3).** The leader's clock stamped entries and judged `max_age`; any stamp raised `GroupState.time_unix_ms` for
good; each replica judged keys by its own clock. With an injected clock and the former logic, all 15 cases of the tests below
failed on their assertions: a clock 8 days ahead or behind dropped records, keys and producers.

## Options

| Option | Verdict |
|---|---|
| Stop a node whose clock is off, as CockroachDB does | Rejected: a wrong clock would cost a replica, and detection still races with expiry. |
| Followers put their clock in Raft acknowledgements | Rejected: idle groups send nothing, followers prune keys too, and it grows every message. |
| One time per entry, the median of the voters | Not enough. With one of three voters down and one wrong, nobody knows which of two clocks is right. The lower stamps too early, the higher expires producers inside the apply. |
| Two bounds, from clocks carried in ping replies | Chosen. Data is stamped with a time that a majority has not passed and judged by one that a majority has reached. The entry holds both (`time_uncertainty_ms`, 2 bytes as a rule), so the apply stays deterministic. |

An observation is advanced by the monotonic clock, so a local jump cannot move a peer's value. A reading is an interval as wide
as its round trip. Stamping takes the point in it nearest to the own clock, so that healthy nodes stamp with their own time.

## A wrong clock that moves

If A is corrected just after its last reading and B jumps just before its next, two of three observations are wrong although
only one clock ever was. So a reading counts for 2 s, and a clock counts only after 2 s without a jump: the clocks that agree
were then all wrong at one moment.

My first version applied that rule to judging only, and stamped with the median of all known clocks, holding each one's former
value for 2 s. `clock.TestBoundsEncloseTrueTimeWhileWrongClockMoves` found a stamp one day early. A peer that has just become
reachable has no former value to hold. Now, without a settled majority, the stamp is the highest known clock.

## Stamps from the future

They remain possible while a voter is down, and 99022a9 may have left some.

- An entry with an uncertainty may lower the group's time, and with it the producers' times and the days of the import counts.
- For `max_age`, a record stamped in the future expires with the next entry that has a plausible time. An idle group proposes an
  empty entry for that. A bound in the leader's memory was rejected because restarts would reset it for ever, and one in
  `GroupState` because each further wrong stamp would move it.
- A key with such a stamp stays until that time or until it is evicted. That errs on the side of keeping it.

Until cluster version 2, entries have no uncertainty, and a 99022a9 peer sends no clock. A group without a majority of upgraded
voters expires nothing on its upgraded nodes.

## Tests

| Case | Test |
|---|---|
| C1, C3 | `node.TestWrongClockExpiresNoRecord`, `node.TestMajorityStampsAndExpiresDespiteWrongLeaderClock`, `sidelog.TestWrongClockIsReportedAndDropsNothing` |
| C2 | `node.TestWrongClockExpiresNoKey`, `node.TestWrongClockExpiresNoProducer` |
| Future stamps | `node.TestRecordStampedInTheFutureStillExpires`, `node.TestStampFromTheFutureDoesNotDisableExpiry` |

`chaos --faults clock-jump` failed within 8 episodes on a binary that judged by the highest clock.
`simulation.TestRetryOfExpiredProducerIsRefused` expired a producer by moving one clock, which is now the forbidden result. It moves two.

## A leader whose clock is behind stamped early by a reply's delay

The final promise check (`TestRetentionAndKeysSurviveWrongClocks`, seed 9501, on a loaded machine) found 18 records whose time was
10.7 to 11.8 ms before their call, all while one node's clock was behind. A reading only says that the peer's clock is between
`Value` and `Value` plus the round trip, and the estimate was the point of that range nearest to the observer's clock. For an observer
that is behind, this is the lower end, so its "upper" bound was early by the delay of the reply, which can reach 2 s. The simulation
missed it because its readings have a round trip of zero. An observer outside the range now takes the upper end. Always taking it
would stamp every healthy cluster's records up to a round trip in the future. The same test failed once earlier without a kept log;
this may have been the cause.
