# Rankings on demand spent a daily cap, or came empty after new places

**Found by.** Model testers, as `asking_spends_the_daily_cap` and `asking_after_two_places_is_empty`. Only those names survive, so the tests below are reconstructions.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Requests could spend the bytes that a day's calls and rankings need. | A request left room only in the epoch's budget. | Requests stop at half of a daily cap, either way, and list the cloudlet as missing for its budget. | `rounds.TestRequestsLeaveHalfOfADailyCap` |
| After several added places in one epoch, a request had no events, and every cloudlet was `late`. | A request reads by its ranking's vocabulary, and a cloudlet keeps only the last two. | The hub lends that vocabulary, as it does for a past epoch. | `rounds.TestARequestIsAnsweredAfterAnyNumberOfNewPlaces` |

**Cost.** A link whose photos have spent half its day is missing from requests. A loan adds the difference of two vocabularies to a request's first question.
