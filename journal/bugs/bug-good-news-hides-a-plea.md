# A plea that ended "the road is open" got no row

- **Found by** a model tester, with `plea_with_an_open_road_is_lost`: six of eight pleas were read as all-clears.
- **Cause:** A rule for ["Power from the outage is back"](bug-back-misreads-water-and-power.md) dropped all words before the subject if the first was such as "we" or "after". Its tests had no pleas.
- **Fix:** We first undid that rule ("Drop no words before good news, since they may be a plea"). That lost four true all-clears, and `train.TestNewsOfMoreTroubleEndsFewStandingOnes` failed. So the rule is back, but drops a cause only if each of its words is among 30 listed ones, such as "the", "storm" and "outage".
- **An older cause** showed when we put twelve pieces of good news beside 4,800 strings of the tests that are calls or possible pleas. The network weighs a text as a whole, so 57703f77 lost calls too. Now `feature/beside.go` takes up to four all-clears for things from a text's ends, and reads the rest alone. If that is a call or a possible plea, so is the text. It never lowers a reading.
- **Measured** on 6,834 calls with good news, a quarter of it with no pause. 57703f77 made 677 of them possible pleas, and gave 228 no row. Now those are 211 and 60. In a second draw, one call had become a possible plea: "Trapped at 45-12 Queens Boulevard cell service has been restored", whose house number is now read. Many of the strings are no real pleas, so these are no rates for the field.
- **Wrong guess:** We first took only news whose kind was not guessed. But "the road is open" has no word of trouble, so its kind is always a guess.
- **Cost:** A text that is no call, with several clauses and a good word, is read up to seven more times, in parts. That was not timed. Four of 13,266 strings became possible pleas, such as "Power is back, out for 3 days".
- **Left:** `run-on-good-news-hides-a-plea`. Without a pause, "the man who was trapped under the bridge is fine" would part into a plea and good news. News of people, or of the plea's own trouble, may be a true all-clear, so the network still judges that. A bare address beside good news is no possible plea.
- **Tests:** `feature.TestGoodNewsOfAnotherThingTakesNoPleaAway`, `feature.TestAPleaIsNoPastCause` and `feature.TestGoodNewsOfTheSameTroubleMakesNoCall`.
