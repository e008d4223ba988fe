# Later words were queued again and again

- **Found by** `crest-bench torture --seed 77501 --mirrors 2 --epoch 2s --rate 300`.
- **It showed** so: A cloudlet with 69,000 reports said that 151,798 calls were waiting.
- **Cause:** Each time that a hub told of a caller, all that they had written since was queued, even what had been already.
- **Fix:** A link queues no report twice.
- **Test:** `calls.TestACallerWhoIsToldOfAgainHasNoWordSentAgain`.
- **Cost:** About a bit for each report, while a link lasts.
