# An all-clear needs two judges

## The problem

"The water came back up" and "the fire is back down the hall" were read as all-clears. [Rules for "out" and "back"](bugs/bug-out-and-back-end-troubles.md) had listed three bad uses, and each tester found a fourth.

We wrote two sets of later messages before any change. Then we crossed 18 reports with their subjects and with about 130 pieces of bad news. That grid showed that "back" was the small part: the network also ended a fire for "the fire has resumed", a flood for "the water made it inside", and a levee's leak for "the levee finally went", several of them more surely than for "the fire is out". It has learnt which words come in good news, and hardly who does them.

## Options

Standing troubles that are ended; all-clears that are heard. A model wrote and labelled every sentence, to mislead, and the same model wrote the rules.

| Design | First set, of 115; 67 | Grid, of 3,553 | Blind set, of 90; 51 | Last set, of 60; 36 | Six older sets, of 355; 248 |
|---|---|---|---|---|---|
| The network, and three rules | 9; 57 | 537 | 4; 42 | 15; 31 | 2; 206 |
| A list of bad uses: a harm that comes, or an aid that leaves ("Overrule an all-clear whose harm comes or whose aid leaves") | 2; 57 | 403 | not run | not run | 1; 204 |
| A list of good uses (chosen) | 1; 60 | 12 | 2; 43, then 0; 43 | **3; 31** | 0; 206 |

The rules were tuned on the first set and the grid, and mended by the blind set's two misses. **Only the last set is a fair test**: a quarter of its misleading messages ended a trouble, and now one in twenty does.

A second grid, of 2,585, had subjects that no list has, and objects: "the valve gave out", "we had power earlier". The network ended 317 of those, and the list of good uses still 266. Now the going of an unlisted thing ends only a report that speaks of it, a few verbs of failing end nothing, and the lexicon's own words for troubles are harms. That leaves 62, some of them true all-clears, and none of the last set. On a set that was written just before, it gained little: of 40, 2 are ended where 3 were, and of 24, 19 are heard where 20 were.

Training was not tried again. It had gained on "out" and "back", but each training misreads other sentences, and nothing in it makes doubt fall on the safe side.

## The design

`feature/sure.go` runs only on a text that the network takes for an all-clear. It finds each clause whose subject is a harm (fire, pain, looters), an aid (power, food) or a structure (levee, roof). The clause must say, in a listed way, that the harm has left, the aid has come or the structure is sound. Otherwise the message *spares* that sort of trouble, whatever the network makes of the pair.

"It" and "water" can be either, and only the earlier report tells which. So the spared kinds travel with the message, in the byte that held one flag: "it is back" ends an outage, and can end no fire.

A harm that is back, or an aid that has left, is a report of trouble. Water that has come back up is a flood. A lone clause that is only not surely good is an aside.

## What failed

- **An aside for every doubt** lost "it's back on", which a settled reading needs, and "the ambulance left with her".
- **No exception for passives** lost "the sinkhole has been filled" and "it has been taken care of". There are too many verbs of mending to list, and what is done to a thing mostly helps. So the network alone judges those, and denials.
- **The same lists for French, Creole and Vietnamese** lost 20 taught all-clears, since a gloss has other words. Only a harm that is back overrules there.
- **A word in two lists.** "Ended" was both a word and a group's name, and the lists are merged through a map. So each process gave it one of two parts, and a hub and a cloudlet could have disagreed. We saw it by reading, since the tests passed with either. A group now has a mark, and a double entry stops the program at its start.

## Cost

Of 10,830 taught all-clears, 30 are no longer heard, such as "fever broke" and "the seawall did its job". A tester then found [more that were lost](bugs/bug-good-news-founds-a-gas-leak.md). A message that spares something takes up to five more bytes. All of it is integers and tables, and 7,462 pairs read alike on amd64 and on emulated arm64. In three alternate runs on a loaded machine, a report took 19.6 to 21.5 µs before, and 20.3 to 23.2 µs after.

## What is left

The coming of a thing that no list has is judged by the network alone: "the backflow resumed" reads like "the buses resumed". That is `unlisted-subject-ends-a-trouble`. People are left to it too, behind the higher bar for a life.
