# Search forgot events after 4,096 later ones

- **Found by** a model tester (`search_forgets_ranked_events`).
- **It showed** so: An event that had led the ranking, and was still an open incident, was found by neither name, place nor ID. The reply said `total: 0`.
- **Cause:** A search described only the latest 4,096 retired events, since describing is nearly all of its work.
- **Fix:** It also goes through the whole register's packed text and outlines (`Register.Candidates`), and describes those that may fit, those that are asked for by ID, and those that a ruling has named.
- **Test:** `api.TestASearchFindsAnEventThatWasRetiredLongAgo`.
- **Cost:** Beyond the latest 4,096, a search unpacks each retired event's text. Such an event is found by its names, kind, place and ID, but not by a word that only its title adds, such as a nearby landmark, or with its accents left out. A word that fits over 8,192 of them gives too low a `total`.
