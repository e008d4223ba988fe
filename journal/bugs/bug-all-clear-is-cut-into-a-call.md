# "The water is gone, we no longer need a boat" became a call

- **Found by** a model tester, with `all_clear_becomes_a_call`. It came with [the cut between words](../good-news-beside-a-plea.md), and was never released.
- **Cause:** A cut after "longer" gave the denial to the good news, and left "need a boat". The call that this made also ended nothing.
- **Fix:** A cut makes only a possible plea, and never if the news has a pause within it.
- **Cost:** Of 9,000 pleas beside good news, 56 more are only possible pleas, as they were before the cut.
- **Test:** `feature.TestGoodNewsIsNotCutIntoACall`.
