# A paused meta leader called running nodes down

- **Found by** `TestCatalogSurvivesCompaction/sideloaded`, which failed on a loaded machine.
- **Showed:** a creation got "only 0 nodes are live" from a working cluster. Its code was `unavailable` and nothing was created, so only the stated cause was false.
  The status and the other refusals read the same liveness.
- **Cause:** the wait for a node's first report ends 4 s after its last answer to a probe, and time in which the leader did not run counted too.
  A pause was excused only for a live node that the very next sweep found silent.
- **Fix:** a gap of over 2 s between the controller's events renews the running waits, within their limit of 30 s. A live node gets a wait whenever its silence includes a pause.
- **Result:** three nodes with 5,000 groups restart, and are paused for 5 s once one leads the meta group. 6 of 6 creations were refused, and now 0 of 6.
  The original test is unchanged; two copies on one core did not reproduce its failure in 6 runs.
- **Cost:** after such a pause, a silent node can be "not known yet" for 4 s longer.
- **Tests:** `control.TestPauseOfTheControllerIsNoSilenceOfTheNodes`, `TestRepeatedPausesDoNotExceedMaxUnknownDuration`.
  `TestCreationWaitsForUnknownNodes` modelled 7 s of silence as one step, which is such a pause. It now takes steps of 1 s.
