# `recover group` replaced a healthy group while the meta leader ran 9e0eb49

**Found by** a model reader of the recovery code.

**How it showed.** Five nodes ran 9e0eb49, and two voters of a group were paused. This release's `recover group --accept-data-loss` replaced the group, although its manual
promises a refusal below cluster version 4.

**Cause.** Only the meta leader made [that check](recovery-before-cluster-version-4.md).

**Fix.** The Go client sends `accept_data_loss_if_fenced` in place of `accept_data_loss`. An earlier leader ignores it and returns a preview, which the client turns into
`upgrade_required`. A check of the version before the request would miss a change of leader between them. The earlier command, and stubs that set only the earlier field, still reach the earlier code.

**Test.** `sidelog.TestRecoverGroupRequiresTheEndOfAnUpgrade`.
