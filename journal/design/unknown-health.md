# A new meta leader says "not known yet" (R1)

A node's report to a paused leader hangs for 3 s, and the new leader answered `status` after 2 s with whatever it had. A longer wait fails at
some larger size, so there are two changes.

1. **A third state.** A store is unknown until it completes a report, refuses a connection, or shows no sign of life for 4 s. Answered probes
   and partial reports extend that to at most 30 s. A group is judged with unknown voters assumed healthy. If it is unavailable even so, it is
   reported as such; if the assumption supplied its leader, it is unknown. Placement still treats unknown as not live.
2. **An announcement.** The same probes tell nodes of the new leader. They trigger a search and change no route, since a deposed leader sends them too.

20 local nodes and 1,000 groups; the meta leader is paused, and `status` is asked of all others at once. The worst answer of three alternating runs:

| | Running nodes called down | Groups called unavailable | Unknown running nodes or groups | Last answer |
|---|---|---|---|---|
| e5d310c | 11, 12, 13 | 752, 782, 885 | | 3.9 to 4.1 s |
| Both changes | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 3.4 to 3.5 s |

At that size the announcement alone suffices. The third state is tested in the controller's simulation, with 300 nodes whose first reports take 10 s.

Siblings that took "not live" for "down": `cert revoke` and `retention set` could return before a running node applied them, `node drain` could
return at once, and `safe-to-stop` trusted configurations that the node had not confirmed. A controller that resumes from a pause also no longer blames the nodes for its own silence.
