# Why an event is not ranked, and the briefing

The event page offered three possible reasons, and the briefing guessed from the last announcement,
which put "(resolved)" beside people whose resolution had been undone. Both now take one reason from the hub.

The hub has no score for an event below the threshold; that is the point of the protocol. Pulling one
on demand would cost a round to every cloudlet for each page view, and fails just when cloudlets are
missing. But ageing is known exactly: an epoch takes at most `reporters × weight` off a score. If what
is left would still be ranked, votes were taken away, and the ledger shows how: cloudlets went missing,
or a sender was muted, or neither. Otherwise a full ranking means that it is outscored, and one with
room that it has no reports. The hub does not know which cloudlets held an event, so "missing" names
all that went missing at that moment.

The briefing compared two rankings and was cut to one page, so it lost the events that came and went
between them and all but six announcements. It now lists them all, over as many pages as that takes. A
browser would need 144 rankings for a shift, so the hub sums them up, from a cache of each revision's IDs and counts.

## Large gazetteers in the API

Each ruling makes a version of the rules. Versions share their gazetteer in memory, but `/v1/steps`
encoded them all into one buffer. On real processes, with 100,000 places and 30 rulings in separate epochs, one run each:

| | e62e221 | Each gazetteer once, streamed |
|---|---|---|
| `/v1/steps` | 227 MB in 1.9 s | 10 MB in 0.05 s |
| The hub's peak memory, before and after it | 491 MB, 1,184 MB | 394 MB, 394 MB |
| `/v1/map`, which every board reads | 6.1 MB | 0.24 MB, thinned on a grid |

Streaming alone would have kept the format, but leaves the reader to parse and hold 31 copies.

A wide event's circles overlap, and a MultiPolygon with overlapping parts is invalid in map programs. A
convex hull would paint dry land along a river. GeoJSON gets their union, from a geometry library.
