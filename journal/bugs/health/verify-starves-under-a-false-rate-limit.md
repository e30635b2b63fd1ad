# `verify` starves under a false rate limit

`TestSeededRun` failed once in CI: after damage to side files, no verification ended within 60 s. The first one had reported the damage, and the last error was "no answer from node".

## Search

- Wrong guesses: a deadlock between a repair and a check, a leaked chunk of the verification's pool, and a node that hung after its power loss. Reading found none,
  and 21 runs of that seed, 8 of them at a load average above 100, all passed.
- Under that load a verification took up to 15 s instead of 0.5 s. A trace of the scheduler showed rate limits of 14 to 28 MiB/s, on a disk without a quota.
  Late commits on a busy host had made the limiter take the **offered load** for the capacity. Its limit is 88% of that, so the node overloads itself,
  and the classes of low weight get the remainder.
- With the limit forced to its floor of 8 MiB/s from that fault on, the run failed with CI's message. CI's node logs are gone, so this cause is inferred, not observed.

## Options

One run each, with the limit held at its floor. Without a limit, a verification takes 0.5 s.

| Floor | Weight of `ClassScrub` | One verification |
|---|---|---|
| 8 MiB/s | 1 | Over 59 s |
| 8 MiB/s | 8 | Over 59 s: appends and reads, with a weight of 64, take the whole rate |
| 32 MiB/s | 1 | 11 and 9 s |
| 32 MiB/s | 8 | 7 and 6 s |

## Fix

The floor is 32 MiB/s, so a node's share of a quota below about 36 MiB/s is no longer followed. The lowest in the model tests is 60.
The weight is that of imports: an operator or a repair waits for these reads, and the scrub has its own pace. `TestStallsUnderALightLoadLeaveRoomForMore` fails with the former floor.
The chaos test is unchanged.
