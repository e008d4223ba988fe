# An independent shift in a region

A model that wrote none of the board used it in Chromium: two commanders on laptops, a district's commander and a crew on phones, a citizen at the form, and staff at a site that was cut off. No person has tried it.

The cluster had three hubs and 300 districts, with one cloudlet each. 150 of those ran, and 24 were behind 600 ms and 2% loss. Epochs were 60 s. The reports were those of `generate --case region --pleas 0.2 --seed 6407`, at 120 and later 55 a second. The shift ran with up to 22,000 open calls, and the pages were timed with up to 50,000.
All of it, and the browser, shared three cores of a busy machine.

## News from a scene with a team

"She is not breathing" from a house that already had a boat changed only a count on Live.

| Option | Verdict |
|---|---|
| One list of five, with or without a team, by urgency | Rejected. Among 43,000 scenes the fifth had over 170 points, and one person who is not breathing has about 100. A "thank you" from a nursing home would have come first |
| **Three more lines, ordered by the unread messages alone** | Chosen |
| Only the news in which the reader finds a danger | Rejected for the lines, since "she has turned blue" may have none. It decides only whether the alarm sounds |

Among equals the newest comes first, so that old news which nobody reads hides nothing. A card's quote now goes by the gravest sign before the points: "64 residents trapped" had beaten "Ana is not breathing". A row of over 50 messages had always quoted its first.

## What held

| Tried | Saw |
|---|---|
| The alarm | A grave call behind a slow link was on Live, and marked, 1.3 s after its receipt |
| Two commanders assign one scene | The second was refused, and told who has it |
| A household calls while "Close all" is open | Its call stayed open. Undo restored the others |
| Notes, "Arrived", answers | Each showed with its author, also in the timeline |
| The briefing | Two pages, on Letter and A4 |
| CSV on a phone's screen | The ranking, the calls and the timeline were saved. That was Chromium's emulation, and no real phone |
| The form | It asked about danger, used a typed address before the tick, and showed two answers, each under its own call |
| A site whose reports stop | It was listed when next looked at, two minutes later |
| Markup in texts, notes and answers | It stayed text on the board, the crew's page and the form |
| Three links are cut | The header counted their districts as silent after 33 s. A call from the cut was on Live 5 s after the links returned |
| The leader freezes | A new call was on the board that had used it after 13 s |

## What did not

| Found | Now |
|---|---|
| **Both sides of a cut sent a team to one call, and the scene showed one.** The crew's "Arrived" then ended the conflict, and its "Rescued" closed the call, with no commander having seen it | The scene has both teams until a commander decides |
| **A notice for "Theriault" went to the first district of that name.** Their rows looked alike everywhere | Namesakes show their IDs, and such a notice is refused |
| **"911 just rings" was 911 people,** and led Live, above a fire with 120 | An emergency number counts only before a word for people |
| **"On the roof of 77 Quillfeather Road" was no part of that scene.** "Of" had been taken for "north of", which also keeps a street file from placing a call | A part of a house puts its caller at that house |
| **A decision at a healthy hub waited 10 s for the frozen leader,** and then said that no majority could be reached. Another hub had led since about two seconds after the freeze | A hub stops waiting once another leads, and the board sends the decision again. With the same ledger and no cloudlets, an assignment then took 2.4 s |
| Scenes were titled "rings", "swim" or "clammy", and a house behind a bakery had the bakery's name | A short text is the title, unless its place is its own address or building |
| Five reasons filled each line of Live and the briefing, so no quote showed. "9 people or more" came last, and was cut off | The people, the gravest sign, and the words |
| Neither crew nor commander could tell which of three households "She" belonged to | The call names the other that its device sent |
| Each district took three lines, so seven fitted a screen | Sixteen do |
| A district's list named twelve of the region's missing cloudlets, and perhaps not its own | Its own come first |
| `POST /v1/calls` sent a second team without a word | It makes the check of a scene |

**Wrong guess.** Keeping every report of a crew's from settling anything would have marked a conflict with no cut at all: a closing, a caller's new word, and then "Arrived". That case still goes by any later decision.

Three things stay. `POST /v1/calls/{id}` makes no check for a second team, since dispatch systems already set owners by it. A crew's phone keeps no queue: a report that is sent an hour late needs its own time and its own rules, and the page says plainly that it was not recorded. A sample text still loses its end, since a tail could begin in the middle of a phone number, which would then not be redacted.

"The blue house behind the bakery", with the tick "Here, at this station", is drawn at the station. It is no address, and looks like "cot 12 in the gym".

## Speed

Each run makes ten visits to each of 16 pages, from the click until the frame after the page is drawn, while 55 reports come a second. Two hubs that did not lead served the two versions in turn. The machine's 32 cores had a load of 50 to 66, and of about 100 for the last three runs.

| Version | Median, ms | Slowest 1% | Worst | Visits over 250 ms, of 160 | The browser's CPU for a visit, ms |
|---|---|---|---|---|---|
| Before | 160, 157, 170 | 798, 1,141, 1,030 | 1,859, 1,212, 1,084 | 30, 23, 34 | 134, 119, 126 |
| With the map and the search | 140, 150, 149 | 372, 415, 399 | 454, 524, 841 | 18, 18, 17 | 103, 108, 101 |
| With 50 rows too | 143, 137, 161 | 1,019, 1,164, 479 | 1,515, 2,235, 1,197 | 18, 14, 15 | 94, 94, 100 |
| The same, with the cloudlets stopped, at a load of 126 | 130 | 329 | 442 | 3 | 93 |

**Every page's median now meets 250 ms, and the worst visits do not.** A second run without cloudlets failed, as the ranking had emptied.

| Change | Its own gain |
|---|---|
| The map is fitted once for a page, and not at all if nothing has moved. It names no places from afar | About 20 ms of the browser's CPU on each page |
| A search describes the catalog's events once for each catalog. It had decoded 4,096 retired ones several times for each request, and on three cores every other reader waited behind it | Find's median fell from 341 to 375 ms to 124 to 141. The first search after a step still takes 200 to 300 ms |
| Calls have 50 rows to a page, as scenes do | Calls fell from 226 to 243 ms to 142 to 169. The runs also had 50 incidents to a page (b4ae18be). That gained little, at about 170 ms against 171 to 193, so they have 100 again. So has a narrowed list of calls, since one decision covers only a page: a search takes 225 to 242 ms, where 50 rows took about 165 |

**Wrong guess.** I first blamed the search's comparison of letters with accents. A quick path for plain text gave about 25 ms of 170.

In the slowest visits a request that takes 1 ms took hundreds, or a frame did. They mostly went away with the cloudlets, and so with the leader's `Learn`, which ran each minute on the browser's own cores. I had no quiet machine to prove that they are nothing else.
