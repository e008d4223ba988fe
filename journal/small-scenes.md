# Small scenes, households of one kind, and a quicker Grow

## The problem

In scenes of about 75 freely worded reports, half of the real events took more than one row. Most extra rows were one unpinned
report: "the bridge by the bait shop is gone", beside "Pigeon Creek Bridge down".

## Method

All scenes are model-written and model-labelled. Three were studied, and two were only scored, before and after. Five more, in other
styles (a valley, Spanish, radio traffic, teenagers, texts with few pins), were written before any change and played in three orders each.
An event counts in each epoch in which it has two reports. It is shown once if it has one row, and shares no row with a third of another.

| Shown once, mean over epochs | Five new, studied | Three studied | Two held out |
|---|---|---|---|
| Before | 46% | 48% | 51% |
| Misspelt and run-together words, sorts of place, the shelter, guesses last, and free wording judged over the scene | 77% | 68% | |
| Several shared words, neighbouring flooded streets, and a lower bar for free wording | 82% | 68% | |
| The heavier group may be the stray; a pin at a building; related kinds | 87% | 76% | |
| A lone row that has a shape may merge | 89% | 76% | 76% |

With the reader's next weights they score 73%. In the last epoch the held-out scenes went from 6 of 13 to 8. The reports that their events count went from 65% to 77%. Every lone
household kept its row (63 before and after in the studied scenes), and no rumour ranked in them. The goal of 90% is missed. What is left
in the studied scenes is mostly a building known by its name to some and by its address to others, with no report that gives both.

The old test for free wording was whether the one event had a name that was used once. With two or three reports it seldom has, so it is now
asked of the whole scene. A tidy input, in which everyone writes "Pelican Bridge", still takes no strangers.

## Wrong guesses

- **A guess was for ever.** Two groups without pins were never "apart", so a second bridge that was once taken for the first stayed in it. It now parts at four reports.
- **A need beside a building.** Joining it whatever the sizes fused two troubles that the form placed near one landmark. One of them now needs a real pin.
- **Any two agreeing reports as a nickname.** It fused a body shop's fire with a station's.
- **No odds for a name that an event only mentions.** Of 80 reports of a light neighbour, 6 in place of 13 went to the heavy one. But five seeds of `namesakes` lost 0.17 of an event. Not kept.
- **"Street Sweeping" as work and not a place.** San Diego's title became "around Sweeping Sign". Not kept.

## An event that talk could hide, and coarse fixes

"Fire at Zork Mall" alone was ranked, but with "come to Zork Mall quick" beside it the ranking was empty. The second report, of no kind, made the name
seem unspecific, and an event without pins has nothing else to hold its report. In a small scene such a group now keeps the name that founded it.

"Levee broke", with a fix good to 1,500 m, took its own row 250 m from the flood. It now counts there. The first attempt only adopted it, for any kind
but a household's. That scored better (129.8 of 150.3 events in 22 studied scenes, from 128.4), but for the wrong reason: the matcher did not take the
report, so it left the ranking. The matcher now takes a coarse fix of a related public kind, and the scenes score 129.4. Eight generated worlds
(seed 1415, 60,000 an hour) scored the same before and after. Letting a lone guessed kind join by a sort of place gained 0.2, and was not kept.

Two fresh scenes, now studied, went from 4.2 to 5.0 of 7.6, and stayed at 4.6 of 6.8. What is left there is lone reports by another name ("tree at the catholic church"), an ammonia
leak fused with a fire 150 m off, and a driver trapped under a fallen overpass. That one keeps its row on purpose: a wrong guess would hide a rescue.

## Households of one kind

3,000 requests for insulin over 30 km ranked first, as one emergency: with no other kinds to foretell the crowd, anything over one report a square kilometre was an area.
The scripted case that would have shown it had been changed to mixed kinds. Kinds that befall one home at a time now need about 40, and the
case is back as a test. 500 collapsed houses on 4 square kilometres are still one event. Mixed households (100,000 over 30 km) made no phantom before or after.

The rule that far-flung pins which name one address are a rumour also hid a house fire that 60 people reported from across a small town,
with nothing unresolved. It now applies only to a sample.

## Where the daily case loses reports

Seed 5101, the 21 heaviest of the latest events, by share of each event's reports: about 3% are read as a wrong kind or none, 0.8% as a denial or an aside,
and 2.7% have the right kind but no usable name or pin. No one cause is over 2%, and none was mended here. Every lasting phantom that was traced, in it and in `gulf` and `highlands`, was
the generator's rumour, a third to a half of whose questions and denials were read as reports. `bulletin` is below e62e221 partly because it labels
"can anyone confirm" as a report (6% of them), and partly because troubles that the lexicon lacks are read as several kinds. On these seeds `template` and `nameless` equal e62e221 in events shown once.

With the reader's next weights, that daily seed went from 24.2 shown once and F1 0.944 to 24.7 and 0.951, with no phantom. The ten worlds
(seeds 5201 to 5210, 60,000 an hour) went from 23.5 to 23.3, mostly because `bulletin` fell from 22.1 to 20.6. e62e221 has 23.4 there.

## Grow

Grouping only the unmatched reports could at best halve the work, since they are 55% of the sample, and their neighbours would no longer claim their fringes.
Looking under all heavy guards left 19,879 of 24,527 items, because a surge also lifts the guards of a whole region. Leaving those out where finer guards explain their gain
leaves 2,849. On a machine that was overloaded throughout, a surge on the daily case went from 560 to 980 ms to 156 ms, and the hostile
sudden event takes 39 ms. The rankings' scores were the same in both. An idle machine was not measured.
