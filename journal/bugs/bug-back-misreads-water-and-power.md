# "The water came back up" was an all-clear, and "Power from the outage is back" was none

- **Found by** a model tester, with 93 sentences. A grid of our own then found worse: "the fire has resumed" and "the leak reopened" ended their troubles.
- **Cause:** The network knows which words come in good news, and hardly who does them. The rules that overruled it listed bad uses, and took the noun next to the verb for the subject. And a trouble that is named only to say which power is meant counted as news.
- **Fix:** [An all-clear needs the grammar too](../a-sure-all-clear.md), by a list of good uses (`feature/sure.go`). `feature/cause.go` leaves the past cause out of a text that says only that the power, the signal, a road or a bridge is back. Its first form [lost pleas](bug-good-news-hides-a-plea.md), so it now drops only listed words.
- **Tests:** `feature.TestBackIsReadByWhatComesBack`, `feature.TestGoodNewsOfOneSortEndsNoTroubleOfTheOther` and `train.TestNewsOfMoreTroubleEndsFewStandingOnes`.
