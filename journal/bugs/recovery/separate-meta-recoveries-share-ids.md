# Two meta recoveries that could not reach each other issued the same group IDs

**Found by** a review of the manual. It was a known issue.

**How it showed.** `recover meta` on each side of a partition started generation 1, so both catalogs issued the same group IDs, and neither replaced the other.

**Cause.** The new generation was the former one plus 1.

**First fix.** The step was the position of the first reachable store among the known stores. That failed if the sides knew different stores, or one
side recovered twice. On real processes, both sides then had generation 2 and created a group with ID 2000000000000. After they met, neither group could be read.

**Second fix.** The position is the generation's remainder modulo the number of known stores, so sides that know the same stores differ however often they recover.
The quotient is random. A step takes at most an eighth of the generations whose IDs are below 2⁵³, so that 50 recoveries fit in the worst case. Sides that know different
stores collide about once in 1,100 first recoveries. In the same run, the sides got 362 and 391, and both groups were readable after they met.

**Equal generations that meet.** A node reported to whichever leader it found, and that catalog took its replicas for those of its own groups. Each recovery now draws one of
99,999 nonces, and nodes refuse the probes of another nonce of their generation, so they never find its leader. The nonce is a part of the meta replica IDs, so the tombstone that
records the generation records it too, and no stored format changes. Both catalogs keep managing the groups from before the split. A further `recover meta` joins the sides,
with their equal IDs, and so does a node that has lost its store or runs an earlier release.

**Why the rest has no fix.** IDs start at the generation times 10¹², as released, and `--json` prints them as numbers, which many readers round above 2⁵³. That leaves 9,006
generations, or 18 million with all 64 bits. A single store may recover, including one that joined after the meta group was lost, so nothing can be assigned to it in advance,
and it has only its random 64-bit ID. Any function from those to the generations has collisions. To refuse such a store would leave a lone survivor without a recovery.

| Rejected option | Reason |
|---|---|
| A step of up to a million | It gives IDs beyond 2⁵³ after nearly every recovery, and a rounded ID pins another group. |
| A share of the generations for each registered store, kept in `store.json` | Not built. It separates first recoveries, but each catalog must then divide its own share among any number of later stores. With 100 stores per catalog, 9,006 generations do not last for two recoveries. |
| A generation from the clock | 9,006 values give a resolution of days. |
| A random first ID within the generation | It breaks the released rule, and each catalog takes the lower IDs of its own generation for deleted groups. |

**Tests.** `sidelog.TestMetaRecoveriesThatCannotReachEachOtherGetDifferentGenerations` and `placement.TestRepeatedMetaRecoveriesThatKnowTheSameStoresGetDifferentGenerations`.
`placement.TestMetaRecoveriesWithOneGenerationKeepTheirGroupsWhenTheyMeet` forces equal generations.

## Third fix: the nonce also separates the group IDs

The rejection of a random first ID was wrong. A catalog does take the lower IDs of its own generation for deleted groups, but the nonce keeps the nodes with such IDs away from it.
After a further recovery both ranges are inherited, and an inherited ID that the catalog lacks proves nothing. The ID divided by 10¹² is still the generation.

Group IDs now start at the nonce times 10⁷, like the meta replica IDs. New nonces are at most 50,000, which leaves each recovery 5 × 10¹¹ IDs. Equal IDs need equal generations, 1 in 1,100,
and equal nonces, 1 in 50,000: about 2 × 10⁻⁸, for sides that issue under 10⁷ IDs each. No scheme reaches zero, by the argument above.

**Tests.** `placement.TestMetaRecoveriesThatKnowDifferentStoresIssueDifferentGroupIDs`. `placement.TestMetaRecoveriesWithOneGenerationKeepTheirGroupsWhenTheyMeet` now joins the two sides by a further recovery.
