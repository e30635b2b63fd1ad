# Conditional appends

## Problem

With `expected_offset`, one pipelined writer made 26,000 appends/s against 670,000 plain ones, and 256 competing writers of one client made 10 commits/s.

- A conditional append was a batch of its own, and a producer has 64 batches in flight. That is 64 per commit.
- Competing calls share their client's pipeline, in which each names its predecessor. One refusal therefore made all later attempts fail as out of order,
  and the pipeline went on with one attempt at a time until a success. A commit took 256 round trips.

## Options

| Option | Judgment |
|---|---|
| A deeper window, as for keys | Without a key, a retry finds its result only in the producer table. It would also stay a request per append, at a fourth of the plain rate. |
| **One batch for consecutive offsets** | Chosen. If the first offset holds, all do. No node changes. |
| Refuse a call in the client once the log is known to have passed its offset | The refusal is right, but its `next_offset` may precede the call. Not built. |
| The leader remembers refused sequences, so that their successors pass | An `OrderedAppender` relies on the refusal, so it needs a new field. Not built. |
| **An outdated call orders nothing** | Chosen. It can never enter the log, so it needs no predecessor, is none, and takes no place in the window. The node still answers it. |

- A leader also answers a taken offset before it checks the predecessor. That covers the rivals which were sent before the winner's answer.
- A mismatch whose `next_offset` lies inside a batch splits it, so a call still succeeds if it would have alone. A batch in doubt fails as a whole.
- Only a single call counts as outdated. A split gives all batches new sequences, which is safe only if each attempt's predecessors lead back to the head.

## Results

Three nodes with four cores on a separate machine, three alternating runs of 2 s. Plain appends reached 670,000/s in one run.

| | Before | After |
|---|---|---|
| One writer, 4,096 in flight, appends/s | 22,700; 26,200; 29,300 | 517,000; 582,000; 522,000 |
| 256 writers of one client, commits/s | About 10 | 150; 170; 180 |

The second row is one success for each round trip of 5 to 6 ms, which is the limit.

## A mistake

Removing an expired call from the middle of a batch shifts the offsets behind it, so those calls now fail with `conflict`. I first decided that where a call expires.
But a call that expires during an attempt keeps its record until the attempt is refused, and that later removal appended its successors one offset early.
I found it by reading, half an hour after the change had landed. The rule is now where a record is removed, and a test with refusals, lost responses and
deadlines checks every record's offset.
