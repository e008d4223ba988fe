# A district's count of closed calls was too low after a start

- **Found by** the author of the districts' census, and left as an open bug.
- **It showed** for about 2 s per million closed calls, after a hub's start or new borders.
- **Cause:** The census lets its readers go before it reads the closed rows, so that a month's history delays no open call.
- **Fix:** They wait for up to 25,000 closed rows. With more, `closed` is left out until it is whole, and the tab says only "Closed".
- **Weighed, and not built:** always waiting, which holds up the open calls; and storing the counts, which new borders would outdate.
- **Tests:** `calls.TestNoCountOfADistrictsClosedCallsIsTooLow`, `api.TestACountOfClosedCallsIsLeftOutUntilItIsWhole`.
- **Cost:** About 50 ms for the first reader, going by that rate. Programs must do without `closed` at times.
