# A merge during an outage kept the lighter event's ID

**Found by** a model tester, with `merge_in_outage_keeps_lighter_id`.

**Steps.** Use two cloudlets, epochs of 3 s and a window of 60.

1. Save 50 reports of a fire at p1, and 10 of a fire 9 km away at p0. Wait for a ranking.
2. Kill p1, wait for a ranking, and merge the two events.
3. Wait for a ranking, and start p1.

**How it showed.** Complete rankings gave all 60 reporters the small event's ID, name and location. If p1 stays up, the large event's survive.

**Cause,** from reading the code. `learn.heaviestFirst` goes by the latest ranking's scores, even if that ranking is partial.

**Open.** It has no fix or Go test yet.
