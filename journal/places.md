# Reading where a report is

Positions in the text gave no place, relatives' pins made events in Dubai, the form's landmark turned
"my grandmother is alone" into "Mill Bridge down", one house written three ways was three events, and two
houses on a street were one. [The manual](../docs/reading.md#where-a-report-is) has the rules and the accuracy. This is why they are so.

The scores below are `crest-bench score` on generated worlds of 40 cloudlets, 100,000 reports an hour and
8 epochs, one seed each: events shown once of 25, and F1. Differences of 0.25 are within the noise of a seed.

## One place for the decision

Everything that may say where is weighed in `feature/locate.go`, from the saved report. Intake only adds
the photo's GPS, which cannot be had again without the photo. Rewriting pins at intake was the other choice. It would have
left `crest rank` and old stores without the fix, and made a mistake in the rule permanent.

Libraries: [none for EXIF](library-assumptions.md); case and normal forms are by `x/text`, and romanisation by
`gosimple/unidecode`. No Go module for plus codes or MGRS could be had, so those follow their specifications, in 200 lines.
Go fuses a multiply and an add on arm64, also inside `math.Sin`, so the projection rounds each product and has its own sine.
The arm64 build has no fused instruction in the package. Under emulation it gives the same hash for 60,000 positions, and
the same `crest read` output for 39,345 real messages.

## Numbers that are no position

The less a notation shows itself, the more it must agree with the cloudlet's site. Our own negatives all passed, and
real messages still found two faults: "4 per 100,000" is a valid MGRS reference (4P ER 100 000), and "Lat/Lon: 18.3, -73.8" was read
with its axes exchanged. Two sets of inputs were written after the code, each before any look at its results:

| | First set | Second set, after fixes for the first |
|---|---|---|
| Positions right, wrong, of | 34, 0, of 50 | 34, 3, of 40 |
| Other numbers taken for one | 1 of 25 | 1 of 20 |
| Addresses written three ways that gave one event | 5 of 15 | 8 of 15 |

They were written to be unusual. The tail of ways to write an address is long: expect a third set to find more.

## Far pins

"Far" is measured from the whole fleet, since a hotline's file may be imported at one cloudlet. One distance
was not enough: a relative 70 km away is nearer than the far end of a flood. So past 300 km a pin is dropped, and past
20 km it yields only to a nearer landmark or to words such as "my parents". Dropping every pin past 20 km from a report with a name would
cost a small fleet the real pins of a whole country's file. We guessed that the rule would hurt the `namesakes` world, where the
gazetteer lists the wrong town's place. Across this change, and others that landed with it, that went from 20.0 to 22.1.

One report cannot show that its pin is a shared default, so the hub learns it. The same rule first took 16 reports
that typed one house's coordinates for a default, and ranked none. Hence `Features.Meant`, one spare bit on the link.

## "Here"

| A plain "here" is | gulf | highlands | evacuated |
|---|---|---|---|
| Nothing | 22.75, 0.918 | 20.12, 0.873 | 18.88, 0.826 |
| The site, exactly | 22.88, 0.915 | 20.38, 0.876 | 19.00, 0.823 |
| The site if a pin agrees, and otherwise weak evidence (chosen) | 22.88, 0.919 | 20.62, 0.882 | 18.88, 0.826 |

Phones reach a cell truck from kilometres away, so an unpinned "here" is often not the truck.

## Addresses

An address is one phrase whose names run from all its parts to only its number and street, so the grouping needed no new
idea to join `120 Magnolia` to `120 N Magnolia St`. The question was whether a house also goes by its street.

| A house's names | gulf | highlands | A scene with a gas leak | 9 flooded houses and 3 reports of the street | 2 trapped households and 8 reports of the street |
|---|---|---|---|---|---|
| No addresses | 22.88 | 20.62 | F1 0.59 | | |
| Without the street | 22.75 | 20.38 | 0.56 | 10 events | 3 events |
| With the street | 22.50 | 20.12 | 0.60 | 1 event | 1 event |

Neither is right for both. A house keeps its street's name unless a life is in danger: two families in one row is the worse mistake.
Giving a corner its streets' names gained nothing, and was dropped. In the generated worlds, addresses cost up to half an event, for which we found no cause.

Any two capitalised words around "and" or "/" were a corner at first, which gave "USAID & OFDA". Requiring
"at", a cue, an ordinal or a sort of street took the addresses in the real messages from 586 to 324. Pairs of towns after "at" remain.

## Names

Romanising every word would make Russian "но" the English "no", so only the keys of names are romanised. Romanisations
and endings share one index of the gazetteer's words by sound. With stems of three letters, 84 real messages gained a place,
and about half of a sample were wrong (Katy for "katye"). Latin words now need five sounds, and endings need a text that the lexicon
does not know. That leaves 37, of which 35 are Creole spellings such as Leyogan for Léogâne, and 2 are wrong. The lookup first
shared the field for typos, which would have stopped hashtags from being split. It is now separate, and lazy.

## Speed

Trying every word for a position or an address took 19% of a reading's CPU time in the gulf world. Skipping texts with fewer than
four digits, and trying only the words before a number or an "and", took that to 7%.

Fuzzing did not find that a word which folds to nothing crashed the corner's code. A seeded jumble of address words found it in half a second.
