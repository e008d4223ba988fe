# The board of a region

## Problem

In a shift, Live showed 25 fallen trees and never named a nursing home with 64 people trapped. The briefing had 33 pages. Nobody had timed the board with 300 districts.

`apitest.Region` makes one: 2,000 cloudlets, a fifth of them dark, about 1,800 ranked events, twelve hours of rankings, 360 late events and 46,000 calls. Its gallery is a stub.
`board.BenchmarkPagesOfARegion` times each page in Chromium, from the click until the frame after it is drawn.

## Pages

The hub and the browser shared two cores of a busy machine. "Before" is one visit, and "after" the median of five.

| Page, in ms | Before | After; its worst |
|---|---|---|
| Live | 4,726 | 122; 153 |
| Districts | 5,020 | 233; 321 |
| One district | 5,009 | 174; 267 |
| Scenes | | 210; 241 |
| Calls, with 200 rows and then 100 | 422 | 229; 267 |
| Incidents | 3,996 | 186; 205 |
| An event | 846 | 122; 142 |
| Find | 2,467 | 146; 230 |
| Past | 787 | 156; 174 |
| Briefing | 21,286 | 195; 241 |
| A district's briefing | 3,148 | 172; 281 |
| Status | 968 | 127; 141 |

Every median meets the goal of 250 ms, and four pages' worst visits miss it. No quiet machine with a browser was at hand.
Opening the board on a hub that has had none is slower: the ranking shows after 2.8 s, with the browser's own start, and the late events after 5.6 s. They took 19.6 s.

The changes were not timed one by one. The profile gave their shares:

- **The late events took 62% of all CPU.** Each read four or five whole rankings of a megabyte, and each board asked again every 5 s. Histories and briefings read whole rankings too.
  All three need only numbers, so a hub keeps a *synopsis* of each ranking, about 75 KB, and prepares the last 150 while a board is open. That takes 1.5 CPU-s once. Whole rankings are read only for the rows that are shown.
  Caching whole rankings would have been simpler, but a shift has 144 of them.
- **The map** made 2,000 marks anew for each page, and looked for room for 360 late pins among 360 diamonds. It now keeps its marks, pins ten late events, and draws many missing cloudlets as dots.
- **Lists** had no end: 22,000 incidents, 2,000 cloudlets, and every announcement ever. Each now has a first page and a count.

## A thousand boards

`api.BenchmarkBoardsOfARegion` opens 1,000 streams, 900 of them with the tokens of 300 districts. It leaves out the sockets.

| CPU-s in an epoch of 300 s | Before | After |
|---|---|---|
| Streams | 543, which filled both cores | 26 to 28 |
| The requests that follow a ranking | 22 | 4 to 6 |
| One poll of the late events by every board | 4.4 | 0.05 |

"Before" already had the synopses. [The earlier benchmark](many-boards.md) had one audience, and hid this: each district's audience encoded, decoded and compared the list of all silent cloudlets, every second.
That was three quarters of the cost, and is now done once for all. A district's gravest scenes are worked out again only when its own counts change, or after 10 s.

**Wrong guess.** A short patch is now a stored block, since deflating it saves nothing. Browsers read that at once, but Go's reader held it until an empty block followed.

## The gravest scenes

They come in the stream. If each board asked whenever a call changed, a thousand boards would ask every second. An idle Live page now takes 1.56 kbit/s, where an earlier run had 1.3.

The alarm was the harder choice. A fixed bar of urgency would sound all day in a region, and never in a quiet town. Sounding for every new row would sound at each assignment, when the sixth moves up.
So it sounds for a scene that beats the fifth, or is under two minutes old, or gains ten points at once.

## Two pages

A script cannot measure the printed layout, so each row is one line on paper, and the rows are counted out beforehand: one for each section, then each section's least, and then the rest in order.
A first budget of 104 lines left 15 empty in Chromium's PDF, and it is now 108. The test counts the pages on Letter and A4.

"Since the last briefing" is kept by the browser that printed it. Keeping it at the hubs would make a record of something that decides nothing, and one district's printing would move another's start.

## The region's incidents

The book of incidents marks each event that only its district has ranked, and the region's list leaves those out unless they are pinned. Adding those that someone has taken up was rejected: 300 districts' commanders would fill the list again.
Events that an earlier release ranked have no mark, and stay listed.

## A split that cannot be carried out

Only the leader has the sample that a step divides, and only during that step. The catalog alone cannot tell either: a name may be in a few reports and not among the event's, and a far position may fit reports that were linked by name.
So the hub fetches the event's newest 100 reports, as for its page, and refuses only what those rule out. If a cloudlet that reports the event does not answer, the step decides as before.
