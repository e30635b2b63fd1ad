# Idempotent producers without a clock

## Problem

A group cannot remember every producer. When it forgets one, a late retry must be refused, while a new producer's first
append must be accepted, and no safety property may depend on a clock.

## Options

- Strictly consecutive sequences, "sequence 1 is new": a forgotten producer's retry of sequence 1 is appended twice,
  and a refused conditional append forces the client to renumber everything behind it.
- The retry states its age: depends on clocks.
- Register the producer first: one more commit per group and client, 20,000 of them at start-up.

## Decision

The group keeps the highest end offset of any producer that it forgot. Each request carries an offset that the log had
reached before its first attempt with an unknown outcome. If that is lower, the attempt might be among the forgotten
and is refused. A request that has had no such attempt adopts the offset in the refusal and goes again, so the cost is
one round trip, and only in groups that have forgotten someone. Time only chooses whom to forget.

Deduplication is by set, above a low-water mark that the client advances. Order is a separate, optional
`previous_sequence`, so a refused append leaves no gap to repair.
