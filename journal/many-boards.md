# A thousand boards

## Problem

Each board on the page of calls asked for 200 rows every second, and the hub made each page anew. Each commit also sent every board the whole status, and each board polled for silences.

`api.BenchmarkBoards` has 1,000 boards ask once a second for 55 different lists of a million calls and 25 events' pages, while 80 calls arrive in a second. Hub and boards shared four cores of a machine that other work kept full. There is one run of each.

| | Before | After |
|---|---|---|
| Pages served | 1,149 in 279 s | 34,780 in 42 s |
| Median; p99; worst | 150 s; 247 s; 249 s | 11 ms; 165 ms; 2.1 s |
| Bytes a page | 17,617 | 791 |

"Before" already had the first design of [filters](triage.md), which took up to 1.4 s each, so it is no figure for 068a042. The changes were not run one by one under this load. The worst wait was not traced; all lists are first made in the opening seconds.

## Pages

A cache by version would not do, since the version changes several times a second. But of a million rows, few changes touch a given page. So `Register.Stands` reads only the rows that have changed,
and a page is made again only if one of them is on it or belongs on it. No reader gets a row older than the request. A property test found the one exception: `same_sender` can gain a crowd's row unnoticed.
That, and the points for waiting, are renewed after 30 s.

Other pages are shared without any cache: all who ask before a reply is begun get that reply. Nothing has to be invalidated.

Keeping redaction's last results took a viewer's page from 178 ms of CPU to a mean of 53 over ten makings.

## Streams

`board.BenchmarkIdleBoard` leaves Chromium alone for five minutes, over TLS, with 1,000 cloudlets and 80 calls a second. It counts both ways, with packets' headers, and without photos.

| kbit/s | Before | After |
|---|---|---|
| The live page | 17.6 | 2.2 |
| The most urgent calls | 110 | 2.7 |

The goal was 2. By arithmetic, a pulse each second costs 1.2 kbit/s in headers and acknowledgements even when it is empty, and the changing counts 0.5 more.
A pulse every two seconds was rejected at first, since a new plea would show a second later. But only a pulse with nothing except counts need be left out: a change among the most urgent calls still goes within a second.
That gave **1.3 and 1.9 kbit/s**, in one run each. A board now gives a silent hub 5 s in place of 4.

The stream sends merge patches. A compressor for each connection would have needed no new protocol, but about a megabyte for each board, and would pack each ranking a thousand times.
Each event is instead deflated once, without history, and all streams send the same bytes.

Rows are not pushed. The pulse has a digest of the 200 most urgent, and a board that sees it change asks for the rows that it lacks. A second stream for each list would have used up a browser's six connections, and could stall unnoticed.
