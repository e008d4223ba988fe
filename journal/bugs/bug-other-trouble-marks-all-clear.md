# A correction that told of more trouble marked a call all clear

- **Found by** a model, while trying later words on real processes. 62bce8a had it too.
- **It showed** so: "We are trapped in the attic" was corrected to "we are out of water", or to "he is gone". The row said that the danger was over.
- **Cause:** A correction to a trouble of another kind was taken to replace the danger. People also use one to add to their call.
- **Fix:** It stands for the call, as any other correction that does not plainly end it.
- **Tests:** `alarm.TestACallThatIsCorrectedToAMistakeIsMarked`, `TestOnlyASendersLastWordOnTheirCallMarksItsRow`.
- **Cost:** A call that really is corrected to a harmless report shows those words, and has no mark.
