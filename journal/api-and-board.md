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

Past epochs went through the same cache once the board began to ask for them, for the rank changes
and an event's history. A kept ranking is valid while the ledger has no next revision of its epoch,
which it answers from memory. An earlier epoch then cost 16 µs, and a 48-epoch history 54 µs.

## Readers must not delay publishing

The guess was that the streams would be the danger, since a commit wakes them all. They are not. The
danger was any reply that no cache spares: `/v1/status` takes 2 ms at 1,000 cloudlets, and Go gives
the ranker no more of the processor than any one of a thousand busy readers.

A real hub with `GOMAXPROCS=4` and 1 s epochs, of whose fleet 8 cloudlets ran and the rest were
listed as missing. The delay is from the epoch's end until a stream has the ranking, as the median
and the worst of 11 epochs. "Without pause" is `wrk -t4 -c1000`. Each cell has two runs, unless it shows one.

| 1,000 readers | 1,000 cloudlets, unrationed (55c95f3) | 1,000 cloudlets, rationed (211723b) | 400 cloudlets, rationed |
|---|---|---|---|
| None | 13, 28 ms | 15, 31; 13, 24 | 16, 25; 16, 32 |
| Streaming: the first | 13, 20 | 20, 32; 14, 17 | 15, 26; 16, 30 |
| Streaming: the last | 56, 90 | 85, 221; 55, 81 | 58, 92; 42, 92 |
| The latest ranking without pause, 39,000–53,000 a second | 50, 144 | 70, 107; 91, 124 | 55, 96; 89, 141 |
| `/v1/status` without pause | 344, 1,804 | 21, 38; 25, 41 | 23, 47; 24, 47 |
| The hub's peak memory | 648 MB | 188 MB | 161 MB |

The machine was shared. Three more rounds, which other work disturbed, are left
out: in two of them the delay with no readers at all had medians of 208 and 285 ms, and the worst
with readers was 1.4 s.

Rationing lets half the processors work on uncached replies, and sends each after its turn, so that
a slow link holds nobody up. It cut status replies from 1,490 to 500–580 a second, which nobody needs.
The latest ranking is not rationed, since it must never wait behind the others. A flood of requests
for it still adds 40–80 ms. That is far past real use: with 1,000 readers polling once a second,
`BenchmarkReaders` showed a median commit of 2.7 ms, against 2.2 ms with none and 3.4 ms with 1,000 streams.

## Redaction

The patterns described here were later replaced; see [what a viewer sees](what-a-viewer-sees.md).

The ranking is redacted once, before any format is encoded, and cached by role, so a new format
cannot forget it. Replies that cannot be redacted without making them wrong (steps, rulings, the
rules) need a commander instead. A sender's ID is often a phone number, so a viewer gets none.

House numbers hidden, in the first 3,000 rows of each city's 311 file:

| | As written | Lower case; a street type or a capital needed | Lower case; also any 3–6 digits before a word that is not a count |
|---|---|---|---|
| Houston, 2,488 | 2,488 | 31 | 2,460 |
| Chicago, 2,996 | 2,996 | 2,992 | 2,996 |
| San Diego, 1,302 | 1,302 | 1,268 | 1,301 |

Houston's addresses mostly lack a street type ("17103 QUAIL BEND"), which the first rules leaned on.
The last rule was written after seeing that, so its figures are not blind. The price of erring toward
hiding: of 797 disaster messages and news sentences with a digit, 277 changed, and the six looked at
had lost a year or a count, not an address. Only viewers pay it.

Posting addresses to a running cluster and reading them back as a viewer found three more leaks:
"Birch Lane 31", a Spanish street name of over four words, and excerpts. An excerpt is cut at the
cloudlet and redacted at the hub, so "call 504 555…" no longer looked like a phone number. Redacting
at the cloudlet too would have doubled the texts on the link. Instead an excerpt ends at a space, and
a viewer gets no digit of its last four words.

The same review fetched a hidden photo by writing its ID in capitals: the ledger compared the text,
and the gallery decoded the hex. An ID now has one spelling. The API's tests had a stand-in gallery, and could not see it.

## Late epochs in CAP

A message refers to the earlier ones that were once the latest. A late epoch never is, yet its
`.cap` could be fetched, and then stayed active with nothing ever referring to it. Referring to it
would have covered that, but it would still have put old events back on a reader's screen. So it
expires as it is sent.

## The map and the page's policy

Leaflet needs no WebGL, which a spare laptop driving a wall may lack; MapLibre was not tried. It
assigns to `innerHTML`, which trusted types forbid, so a default policy admits text without `<` and
one fixed probe, and everything else reaches Leaflet as elements. The basemap is read through the
PMTiles class inside protomaps-leaflet, with a source of our own, because the stock one cannot follow
the board to another hub. It has been tested only with a generated file, which has an extract's compression, leaf
directories, roads and labels, and not with a real one.

A board that loses its hub stays on its page and reads the next hub across origins. Going to the
other hub's address instead would lose the ranking on show if that hub were down too, and would have
to carry the token in the URL. With three real hubs, the board was stale 2.4 s after its hub was
paused and live on another at 3.7 s; after a kill it had moved in 56 ms. Over TLS, with the
hubs in network namespaces and `ca.pem` imported into Chromium, it was live on another within 4 s of a pause.

A cloudlet used to show as silent only in the next ranking, up to five minutes on. The stream's pulse
could not carry the news, since only the leader holds the links and a board may follow any hub, and
`/v1/status` has a record for every cloudlet. So boards ask the leader for `/v1/silences`, which is
usually empty. A link's own `up` would not do: it stays true for 150 s, and an election clears it.

In the demo, pin 17 lay under pin 13 at every zoom, as a gas leak at a fallen bridge would. A cluster
marker would hide both ranks, so the lower pin steps aside instead.

## A stream, not a long poll

A board must look stale when its link is cut silently. A long poll cannot tell that from a quiet
five minutes; a stream with a pulse can. The pulse also carries the hub's clock, so the ranking's age
does not depend on the viewer's. `EventSource` cannot send a header, and a token in a URL ends up in
logs, so the board reads the stream with `fetch`.

Hanging up and looking stale first shared one 4 s limit, and a paused hub showed after 3.3–4.4 s. Now
the board looks stale after 2.5 s of silence but hangs up only after 4 s, so a link that hiccups
costs a red band and not a new handshake. The browser tests measured 2.5–2.6 s, and 0.23–0.26 s for a
closed connection.

## Saying "partial" with no events

The dangerous ranking is the empty one with most cloudlets missing: it looks like calm.

- A CSV with only its header says nothing, so an empty ranking has one row with only the status. A
  comment line would break more readers than a row without an ID does.
- In CAP, only a *complete* empty ranking is a `Cancel`.
- GeoJSON gets no placeholder feature, which a map would count as an event. The status is on the
  collection.

Tests hold CAP to the OASIS schema, and GeoJSON, empty and full, to the geojson.org schemas.

## What screenshots changed

At 1920×1080, 1366×768 and 390×844, the first layout cut other names off after a few letters on the
wall, let five-digit scores run into the photos, took two lines for each missing cloudlet, and dimmed
a stale ranking until it was hard to read, just when it is all that a commander has. Names now have
their own line, scores theirs, and a stale ranking is grey but legible.

With the map, silent cloudlets' labels ran under pins, under the controls and off the edge; each now
takes the first free side, or waits for a closer zoom. The briefing passed its one-page test while
its last column was cut off the paper, which only looking at the PDF showed. Its event column now
takes what the others leave.
