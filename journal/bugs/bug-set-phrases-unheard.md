# Plain all-clears went unheard, and passed-on ones ended votes

- **Found by** a model tester of the reader, on 280 conversations that it wrote and labelled blind: 3 of 200 troubles were ended, and 60 of 80 all-clears heard.
- **It showed** so: "resolved, thanks" and "were out now thx" ended nothing. "Dicen que es falso, yo lo estoy viendo" and "my mistake, its the cafeteria" ended a fire.
- **Causes:** A phrase with no subject never ended a call's trouble. "Were" without its apostrophe had no subject. Thanks and "an hour ago" were unknown things. The model had a veto.
  The rescuer, or a stray word, was taken for a place, so the all-clear did not follow its sender's report. "Not true" and "my mistake" were never of the rest of their own text.
- **Fix:** `feature/closing.go`. A set phrase that is a whole statement is a retraction, unless the text tells of something else. The words alone decide a short text that the model nearly takes for good news.
  News that is cited, questioned or called untrue ends nothing. "It has not collapsed" ends no crack, and a doctor's coming no lack of medicine.
- **Tests:** `feature/closing_test.go`, and `testdata/replies.txt`.
- **Cost:** "We are dry" no longer ends a flood, nor "the ambulance came" a need of oxygen.

| Model-written, model-labelled, and meant to be hard | Standing troubles ended | All-clears heard |
|---|---|---|
| 417, before | 15 of 209 | 136 of 208 |
| 154 more, at first sight after a first mending | 9 of 84 | 44 of 70 |
| All 571, after mending on them | 0 of 293 | 233 of 278 |

The second row shows that mending generalises little. `like-news-ends-vote` stays open: "my sister's power is back" ends a street's outage.
