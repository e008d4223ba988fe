# Reading five languages, and what must not vote

## The problem

At 068a042 the reader heard 27% of pleas in French, 15% in Haitian Creole and 2% in Vietnamese, and nearly everything in those languages voted.
So did nearly half of the jokes, memories, sympathy and appeals in English and Spanish. [The model](trained-reader.md) is only a part of the reader:
names, addresses, people and all-clears are 10,000 lines of rules in English and Spanish words. Teaching the model three languages would have left all those deaf.

## A glossary, and not more rules

`step/gloss` puts a text into rough English, phrase by phrase, and the rest reads that. A glossary has 2,900 to 4,200 phrases. Three devices in its
format stand in for grammar: an entry may hold only after some class of word or at a clause's edge, a word may move past its neighbour ("manman m", my mother),
and a sort of place moves behind its name. The model also gets the original words and their pairs as features.

All texts below are model-written and model-labelled. Those in this section are by the glossaries' own writer, so they flatter.

| Each set at first sight: pleas heard; right kind | French | Creole | Vietnamese |
|---|---|---|---|
| Plain messages, about 250 each: a first glossary, and a model that had seen no gloss | 0.95; 0.92 | 0.98; 0.90 | 0.96; 0.92 |
| Purposely loose ones, 123 or 124 each: no glossary | 0.18; 0.15 | 0.33; 0.15 | 0.08; 0.01 |
| The same with that glossary | 0.85; 0.53 | 0.74; 0.48 | 0.77; 0.61 |
| And trained on the plain ones, on patterns, and on the real messages as they were sent | 0.80; 0.53 | 0.69; 0.56 | 0.80; 0.68 |
| Texted ones, 108 to 222 each: that model, with larger glossaries | 0.95; 0.86 | 0.95; 0.88 | 0.97; 0.91 |

So the glossary brings nearly all of the gain in pleas and kinds, and what it lacks is words. Training mostly keeps other messages from voting: in the loose sets those
fell from 0.36, 0.44 and 0.53 to 0.22, 0.36 and 0.42. We did not train on the raw words with no glossary, nor measure the features of the original words alone.

**Vietnamese without accents.** We first let the order of entries settle which word "chay" is. That read "giờ", now, as "gió", wind. Accents are now restored first,
by Viterbi's method over pairs of words in the training messages. Of 590 held-out syllables that gets 546 right, and each word's commonest form 453. The first version
made things worse, since a long phrase still won although its accents disagreed: "chúng tôi có", we have, became "up to the neck".
Without accents, 7 of 21 held-out other messages still vote, against 2 with them.

**Telling languages apart** was where we did harm.

| What went wrong | Remedy |
|---|---|
| "Fire at Tarpon School, Belle Rive" became "proud at …". Gateways drop accented letters, so "fire" was listed for "fière", and a text that was mostly in capitals counted its names as French | Names and such clipped forms are no evidence, and an English word is never a loose spelling |
| "10205 S LA SALLE ST" was French | Nor are the words of an address |
| "no ay pase", in Spanish, became "north ay pass" | A language must outweigh the native words by half. In two generated workloads, 3 of 60,000 reports were then still glossed |
| The Haiti file's category "Secours" made rescues of offers | It means aid, unless it is asked for |

## Jokes, memories, sympathy and appeals

The share that vote, of 60 held-out ones in `train/testdata/chatter.txt`. We read its misses, and one training differs from the next by 0.05 or more.

| Change, each on top of the last | Held-out | Real tweets of sympathy; of donations; off the topic |
|---|---|---|
| None | 0.52 | 0.36; 0.35; 0.65 |
| 290 such messages, patterns, five more disasters' tweets, and half of the tweets that are off the topic | 0.25 | 0.27; 0.16; 0.21 |
| 130 more of them | 0.33 | 0.29; 0.14; 0.21 |
| Moods, and patterns like the misses | 0.20 | 0.27; 0.16; 0.22 |
| A quarter of those tweets, not half (shipped) | 0.23 | 0.25; 0.16; 0.25 |

A mood is a word of the past, of laughter, of pity or of money. Each other word's part then has a weight of its own, so "was" and "now" can tell a memory from a flood that brings one back.
We halved the tweets in the hope of winning back true reports, and that guess was wrong. Of 26,147 in the `highlands` world, 248 were set aside before this work, 366 with half, and 392 with a quarter.
In `gulf` it was 133, 163 and 157 of 26,125. On a night, the calls among 4,000 reports rose from 148 to 224, in part for "water is rising fast".

## A network

dede84d3 adds a hidden layer of 32 units, pooled over clauses, to the same features. Each row is one model in floats with no rules around it, on a held-out sixth of the corpus.

| Design | Trouble or not, of 3,131 | Best kind, of 1,729 | Dangers heard at 100 false calls, of 569 |
|---|---|---|---|
| Linear | 0.919 | 0.869 | 0.947 |
| Linear and network | 0.930 | 0.885 | 0.947 |
| The same at the lower rates that were committed | 0.926 | 0.884 | 0.942 |
| Network alone | 0.561 | 0.034 | 0 |

Alone it learnt nothing at either rate, and we did not find why. Beside the linear model it gains about a point, and no plea. It would add 32 weights to every feature,
and sixteen of them cannot be averaged into one as linear models can. It was removed.

## Deleting rules

We turned off ten rules about pleas and all-clears in turn, on 3,841 held-out messages. Only `doubtsALife` changed the pleas heard: without it, 11 more of 708 were missed.
That looked like leave to delete the rest, and it was wrong, for the set has few texts of the kinds that those rules are for. We taught four of the kinds as patterns,
deleted their rules, and wrote 32 new pleas of those kinds. With the rules 29 were heard, and without them 23: the model does not know a jeep, a nightstand or a thermostat.
Only the rule for insulin and oxygen could go. `step/feature` has grown from 9,988 lines to 10,706, with places and triage.

## Urgency and head count

A list of words found 35 of 61 dangers that are a matter of minutes, and 5 of 40 that are not. So that sign is now an output of the model, taught by about 100 labelled messages
and those of the other languages. Held out, it found 14 of 17, and 2 of 23 wrongly. It first took "my phone is dying" for one. The head count and the depth of water are arithmetic on the words.

## Speed

CPU time to read a generated report, in three alternating runs on a loaded machine. The encoded features of all 30,000 were the same.

| | µs |
|---|---|
| Before | 152, 142, 163 |
| Each word keeps its group and cue | 114, 117, 121 |
| And a sure trouble is not parsed for good news | 79, 94, 90 |

## The sealed sets

Another model wrote them without sight of the reader or its data. We never read them, and scored them once, with the weights that ship.

| 068a042, then now | English | Spanish | French | Creole | Vietnamese |
|---|---|---|---|---|---|
| Pleas that are calls, of 60 | 56, 58 | 57, 57 | 16, 56 | 9, 57 | 1, 59 |
| False calls, of 120 | 11, 9 | 5, 5 | 17, 6 | 10, 7 | 3, 10 |
| Troubles with a right kind, of 60 | 48, 48 | 45, 46 | 19, 47 | 24, 47 | 2, 50 |
| Plain others that vote, of 30 | 0, 0 | 1, 1 | 22, 4 | 27, 1 | 27, 2 |
| Jokes and the like that vote, of 30 | 14, 7 | 11, 7 | 26, 9 | 27, 13 | 27, 10 |

Both versions ended 13 of 50 troubles that were over, and none of 70 that stood. Each pair had one sender and one pin, and went through `crest rank`.

The goals for pleas are met. These are missed:

- **Kinds,** in all five languages alike, so the limit is the model and not the glossaries. Our own held-out sets gave 0.90 to 0.99, which shows how little one writer's sets can tell.
  We guess that the misses need knowledge of words that 20,000 messages do not give. F1 on real messages is still 0.71.
- **Jokes and memories.** In our own set, what is left is wit that has no laugh to mark it, and stories that have no date. The three new languages have only some dozens of examples each, and more of those is the next thing to try.
- **All-clears.** Of the 50, 20 are read as disputes, 23 as asides and 7 as troubles. Sixty more in training changed nothing, so we suspect the rules that must then agree on what is over. They err on the safe side, and were not rebuilt.
