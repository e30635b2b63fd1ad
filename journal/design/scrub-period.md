# The scrub's period and position

**Problem.** The scrub ran at 4 MiB/s and started over after each start. 10 TB took 28 days, so a node that restarted weekly never read its last groups.
These figures are arithmetic; no large store was timed.

**Rate.** The size divided by 7 days, and at least 4 MiB/s. Without the minimum, a store of 1 GiB would find damage after days instead of minutes.
The pacer keeps a due time, because a sleep after each read would add the reads' own duration to the period. It makes up for one minute of delay.
A day was the first choice, but then hours of reads at the disk's full speed would follow each long import.
The scrub of the main store now also takes `ClassScrub` permits, as that of the side files did.

**Position.** Two values of the main store, saved every 10 minutes of a pass. A slot file could be overwritten on a full disk, but is another file to
create, reserve and salvage, for a hint. A full node skips the save instead.

- Side files: the group ID and index of the last file. The listing is taken at the end of the previous pass. The earlier rule, a first read in the
  second pass that finds a file, would have left a new file unread for up to three periods.
- Segments: only a scan of the index tells a damaged last frame from unused space, so a position after each segment would lose those findings at a
  restart. The pass runs in batches that each end with that scan, and that hold at least twice the index's size. They descend, because an ascending pass
  never ends if the log grows faster than the scrub reads.
- The index's tables have no position: compactions replace them, and the count of damaged ones is not stored.
