# A shift at the board

A model used the demo's board in Chromium, at 1,366 by 768 and on a phone's 390 pixels, as the region's commander and as a parish's. It read the districts during a cut, assigned and answered a call, and read the incidents and briefings. No person has tried it.

| Found | Now |
|---|---|
| **A district's briefing gave the whole region's count of calls,** if its reader could see all districts | It gives both, and says which is which |
| **The list of incidents ended at 500,** and pins and the briefing at 2,000. Over 100 pins pushed a district's ranked incidents off its page | The list has pages, and the rest follow `next` |
| **"Outscored: the last ranked event scores 244",** where it scored 107. The reason went by the event's district, whose top 10 is harder to enter in a city. So an event that left the top 25 with its cloudlet could be called outscored too | It goes by the easier ranking, and by the last known events of both |
| The region's briefing did not say that a parish was silent | It has the table of districts |
| That table did not say where the calls were | It has each district's open calls |
| The map had no borders | It has rough ones, and the districts' page shades the silent |
| "number 4 in district d01" | Districts go by their names |
| Incidents were in the order of their IDs | Each page is in the order of rank |
| "Unresolved: more groups, score 256" meant nothing, since rows show no scores. One group was listed twice | It says what such groups may be, and what the last ranked event scores |
| The notice of a held page covered half of the menu | It is at the bottom |
| The first acknowledgement made the header wrap, which moved every row | The header is tighter on a laptop |
| Columns were cut off: the status on a laptop, and the districts on a phone | They fit |

**Wrong guess.** The borders first went into `/v1/map`, which every token reads and which is cached once. A test then found another district's name in a parish's answer.
A copy of the map for each district would have held its 4,000 places 64 times, so they are in `/v1/districts?borders`.

**Cost.** The open calls come from the [census](a-census-of-districts.md), and asking what they cost is how that came about.

## On an overloaded machine

Two of the board's tests failed under load, with epochs of 1 s. Both were the board's faults.

- A district's page left out each event's owner whenever a newer ranking had come while it loaded. It now always shows them.
- Each ranking began a dozen requests, whether or not the last had been answered. A page was 12 s behind, and a commander's ruling was refused as too late. Such renewals now go one at a time.

With ten tests at once on three cores, the suite failed before the second change and passed after it, once each. An earlier failure under load, of a board that drew nothing for 30 s, was not traced.
