# A receiver that had answered 410 was sent callers' details again

- **Found by** a model tester of the rebuilt webhooks.
- **It showed** after `crest operation start`: the pushes began again, and the webhook's trouble was gone from the status.
- **Cause:** The 410 is noted in the webhook's queue, and no change of a queue outlasted its operation.
- **Fix:** The one that ends a webhook does. It holds no push.
- **Test:** `ledger.TestAReceiverThatIsGoneStaysGoneInTheNextOperation`.
- **Cost:** One small fact for each such webhook.
