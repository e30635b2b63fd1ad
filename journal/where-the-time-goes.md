# Where the main job's time goes

## The question

On one machine the disk limits the main job. On 300, each disk carries a twentieth of what it can, and [the earlier run](three-hundred-nodes.md)
recorded only totals. Which phase of an import takes the time there, are the machines busy or waiting, and why do the last ones finish last?
Only separate machines have the links, the round trips and the uneven hosts that decide this.
