# An asynchronous append with an unknown outcome could pass a sideloaded one

**Found by** an independent model checker of the promises; the manual then listed it as a limit.

**How it showed.** Twice in four fault runs, the log order differed from the call order.

**Cause.** An upload in a pipeline had a producer of its own, so its `min_sequence` did not fence the pipeline's abandoned attempts, nor
theirs the upload.

**Fix.** It uses the pipeline's producer and next sequence. The history checker has lost its exemption for this case.

**Tests.** `TestOrderAfterAFailure/LateAppend`.
