# A repeated `Subscription.Add` at a truncated offset hung

**Found by** an independent model tester of the clients.

**How it showed.** A consumer that was 64 pages behind added its group again at a truncated offset. It got 20 records, and then neither
records nor an error.

**Cause.** Pages of the first `Add` moved the new position past the first offset. The node's `truncated` for the second `Add` then looked
like the answer to the first, and was dropped, although the node had ended the subscription. A forwarding node had the same rule.

**Fix.** Both subscribe again at their position instead.

**Tests.** `TestOutdatedTruncatedErrorSubscribesAgain` and `TestForwardedSubscriptionIsAddedAgainAfterAnOutdatedTruncatedError`.
