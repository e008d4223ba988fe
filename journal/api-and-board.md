# The API and the board

Figures are from a shared AMD EPYC.

## Many readers of one ranking

Nearly every request is for the latest ranking, and its photos fill in after it is published, so a
cache keyed on the revision alone would hide them. Each read asks the gallery for the 25 photo
lists and reuses the encoded bytes if they are the same. That needs no invalidation, and is never
behind.

| `BenchmarkRead`, 1,000 cloudlets, gzip; three runs | A request |
|---|---|
| Read, encode and compress each time, as for an earlier epoch | 990–1,440 µs |
| Cached | 7–17 µs |

Over loopback, `wrk -t4 -c1000 -d3s` against the API on four cores, with a stand-in gallery and a
ranking of 400 cloudlets (19.7 KB, or 3.9 KB compressed), got 59,000–62,000 replies a second with a
p99 of 28–30 ms, in three runs.

## A stream, not a long poll

A board must look stale when its link is cut silently. A long poll cannot tell that from a quiet
five minutes; a stream with a pulse can. The pulse also carries the hub's clock, so the ranking's age
does not depend on the viewer's. `EventSource` cannot send a header, and a token in a URL ends up in
logs, so the board reads the stream with `fetch`.

In headless Chromium, two runs each, the board showed "STALE" 36 and 50 ms after the server was
killed, and 3.3 and 4.4 s after it was paused. It was live again 0.8 and 1.3 s after the resume.

## Saying "partial" with no events

The dangerous ranking is the empty one with most cloudlets missing: it looks like calm.

- A CSV with only its header says nothing, so an empty ranking has one row with only the status. A
  comment line would break more readers than a row without an ID does.
- In CAP, only a *complete* empty ranking is a `Cancel`.
- GeoJSON gets no placeholder feature, which a map would count as an event. The status is on the
  collection.

CAP output is checked against the OASIS schema by `TestCAPFitsTheSchema`. GeoJSON, empty and full,
passed the geojson.org FeatureCollection schema with ajv; no test repeats that.

## What screenshots changed

At 1920×1080, 1366×768 and 390×844, the first layout cut other names off after a few letters on the
wall, let five-digit scores run into the photos, took two lines for each missing cloudlet, and dimmed
a stale ranking until it was hard to read, just when it is all that a commander has. Names now have
their own line, scores theirs, and a stale ranking is grey but legible.
