# A remark is taken for a plea's all-clear

This bug is fixed in part.

- **Found by** a model tester's recorder of requests, with seed 4853.
- **It showed** so: After "Please come", "We have a dog with us" and a made-up word marked the row as clear.
- **Cause:** The network guesses at an unknown word by its letters, and that guess tipped a remark over the bar.
- **Fix:** A message about people is read again without its unknown words, and the less sure reading counts. Of 142 all-clears, as many are heard as before.
- **Tests**, in `feature`: `TestNoUnknownWordMakesAnAllClearOfARemark`, and for the opposite case `TestAnUnknownWordSpoilsNoPlainAllClear`.
- **Cost:** A second reading of each such message. Of 20 model-written all-clears with a misspelt or rare word, 14 go unheard in place of 13, so their pleas stand.
- **Still open:** Two of 36 model-written remarks end a vague plea as they are, such as "The neighbors are with us now" after "help". Rarely, so does an unknown word in a remark that names nobody, or one that is near a known word.
  `TestARemarkOfThoseWhoStillWaitEndsNoPlea` is marked.
- **Tried and failed:** "Raise the bar for an all-clear of a life" stopped those two. But "My aunt Rosa was rescued" then ended nothing, so it was reverted.
