# A plea beside good news with no comma got no row

This is mended in part, and open as `run-on-good-news-hides-a-plea`.

- **Found by** our own measurements, after [a tester's find](bug-good-news-hides-a-plea.md).
- **It showed** so: "cell service has been restored I am in the storm drain" was an all-clear, and "the wind died down come quick" an ordinary report.
- **Cause:** The plea was read alone only if a pause parted it from the news, and only for news of a thing.
- **Fix:** `feature/run_on.go` also cuts between words, and makes a possible plea. [The decision](../good-news-beside-a-plea.md) has the rates: 8 of 9,000 such texts get no row, where 49 did.
- **Cost:** About one all-clear in 300 becomes a possible plea, and reading takes about an eighth longer.
- **Tests:** `feature.TestNoGoodNewsLeavesACallWithoutARow` and `TestGoodNewsIsNotCutIntoACall`.
