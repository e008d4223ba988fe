# A correction whose words name no danger cannot lower a call's number of people

- **Found by** a model tester, with `corrected_count_stays`.
- **Steps:** Send the ticked call "We are at 12 Elm Street" with `people` 40, and correct that to 4.
- **It showed** so: The row kept 40 people and 73 points, above a call for 12. 2a105fa shows 4 people and 34 points.
- **Cause,** from the code: `version.weighs` keeps a replaced message's plight unless the correction has `Signs`. It ignores the correction's number.
- **Wrong guesses:** That any words would show it. With "We need rescue", the number falls.
- **Fix:** An item notes whether a later version gives a number of people, and a depth. Its own then no longer counts, while its signs still do.
- **Test:** `calls.TestACorrectionLowersTheNumberOfPeople`.
- **Cost:** Two flags in the index. A row of over 50 messages still only gains.
