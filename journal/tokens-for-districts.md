# Tokens for districts, and roles that read exact positions

**Problem.** A parish's commander could read every caller in the state, and close another parish's calls. A map feed was blurred to a kilometre unless its token could also make rulings.

| Option | Verdict |
|---|---|
| Each handler checks the token | A new route leaks until somebody remembers. Three other features were adding routes at the time |
| A second API over a filtered copy of the ledger | Safe, but 64 copies of every cache, and the index of calls cannot be copied |
| Rewrite each request's `district` parameter | Caches stay right by themselves, but half the lists have no such parameter, and a token may have several districts |
| **A table of guards, where no entry means 403** | Chosen. Lists narrow themselves by the token, and shared replies are keyed by it |

The last three were weighed on paper only. `TestALimitedTokenReadsNothingOfAnotherDistrict` asks every route with every ID and format, after an unlimited token has filled the caches, so it covers later routes too.

**What was not obvious.**

- Undoing a decision on one call undoes it on every row that it covered. So a limited token undoes only its holder's own, and cannot close "all of this sender's".
- A call with no position, from a cloudlet with no site, is in every district. Hiding it from all of them would be the worse failure.
- The gallery cannot say which event a photo belongs to, so the guard searches the districts' incidents. A photo that only a past ranking shows is refused.
- The header said "841 open calls" over a list of 15. The index counts only the whole region, so one pass now counts every district, and rests nine times as long as it took. One pass over 100,000 open calls in two square districts took 0.14 s of CPU, so a million would lag by about 14 s. Detailed coasts were not tried.

**Roles.** The first plan had one role for exact positions. But KML readers can send a token only in an address, and a token that opens the board should never stand there. So there are two, `exact-feed` and `observer`.
Exact positions with redacted words were rejected: a position to a metre is the house number, and a boat needs the phone number too.

**Found later, by a scripted user.** At a hub in a minority a district's ranking lacked `provisional`, and a limited token could not follow a provisional ID to its own event. `TestADistrictsPartOfAProvisionalRankingIsProvisional` holds the first.
