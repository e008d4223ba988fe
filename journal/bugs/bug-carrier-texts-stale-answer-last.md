# A cloudlet that carried a call can text an old answer again, after a newer one, when its gateway recovers

- **Found by** a model tester, with `carrier_texts_stale_answer_last`.
- **Steps:** Load a cut-off site's bundle with a texted plea, while the carrier's gateway is down. Answer "Stay inside". Let the site return, and answer "Climb to the roof". Let the gateway recover.
- **It showed** so: The phone got "Stay inside", "Climb to the roof" and "Stay inside", as at 2a105fa.
- **Cause,** from the code: `Post.Texted` travels only with the answer itself, so a cloudlet that has the answer never hears that another has texted it.
- **Fix:** When the hubs first hear that an answer with several holders was texted, they list a note of that for each holder.
- **Test:** `calls.TestAHolderOfAnAnswerHearsThatAnotherHasTextedIt`.
- **Cost:** One small post to each holder. A carrier that is cut off when its gateway recovers still texts the answer. An answer that one holder gives up, after a day of failures, is given up by all.
