# Reading kinds, places and names from reports

## The problem

About a third of reports have no usable position, so their words are all that ties them to an event.
A wrong kind is worse than none: different kinds at one spot must stay apart, so "fire near Pelican
Bridge" read as `bridge` joins the wrong event, while a report with no kind can still join by place or
name. The reader must also give the same answer on every processor, and be editable by an operator.
That ruled out a trained model, which was not built.

## Kinds: keywords, or keywords in context

Both were measured with the same word lists, on messages from the public in Robert Munro's disaster
response set (CC BY 4.0), over ten labels. The keyword variant stays in `TestKindsOfLabelledMessages`
as `withoutContext`.

| Reader, held-out English half (436 labels) | Precision | Recall | F1 |
|---|---|---|---|
| Every listed word means its kind | 0.60 | 0.75 | 0.67 |
| Things need damage, supplies need lack, hints yield (chosen) | 0.83 | 0.67 | 0.74 |

The lexicon was written from general knowledge before the labelled data was scored. That first version
had precision 0.81 and recall 0.66. Only the validation half's messages were read afterwards.

| Set (`go test -v -run KindsOf ./internal/step/feature`) | Labels | Precision | Recall |
|---|---|---|---|
| Messages, English, validation half | 375 | 0.75 | 0.65 |
| Messages, English, test half | 436 | 0.83 | 0.67 |
| Messages, Creole and French originals, test half | 390 | 0.82 | 0.51 |
| CrisisLex tweets, English | 3,772 | 0.93 | 0.76 |
| CrisisLex tweets, Spanish | 921 | 0.71 | 0.49 |

What these figures hide:

- Food (0.93 / 0.96), shelter (0.92 / 0.57) and water (0.89 / 0.78) carry the message scores. Transport
  has recall 0 of 23, floods 0.22 and medical help 0.37. Many missed messages in the validation half do not
  mention their label's subject at all. The set says next to nothing about bridges, roads or fires.
- CrisisLex has no kind labels, so each informative tweet takes its disaster's kind, whether or not it
  names it. That understates both figures. In Spanish, earthquake and fire have precision 1.00, and nearly
  all the loss is `flood`: the Costa Rica file has 300 lines about a tsunami, which is a flood word here.
  Earthquake words are only hints, so that the backdrop of a disaster does not become every report's kind;
  that costs recall on these tweets.

## Typos

One edit from a kind word is often another real word. Against Debian's word lists, the first version
took 136 of 64,005 English words and 167 of 86,016 Spanish ones for typos of a kind word, such as
thirty (thirsty), shouting (shooting) and impossible (impassible). That was already with the first letter
fixed and a wrong letter allowed only from six letters. Listing the common ones as plain words left 95 and
148: mostly rare words, or true relatives such as "submerge". Shipping a whole dictionary would close the
gap, but it would have to cross the links as part of the rules.

## Names

- Hashtags are split at known words by lowest cost, and a split needs one distinctive part, or "delmas"
  would be "del mas". No list can split `#rustyswing`, so two-word phrases also get their joined form as a name.
- A final "o" is dropped from long words, so that "Pelícano" and "Pelican" are one name and one guard.
  Other nouns are not translated: "Pino" and "Pine" meet only through the place or an alias.
- A word followed by a number is no name alone. Otherwise "ev17" and "ev18" would share one.
- A listed place travels as its index in the gazetteer, not as text.

On five minutes of the generator's first world (166,667 reports), the first version gave 1.37 phrases and
20.4 encoded bytes a report. The commonest needless phrases were lone verbs and slogans around a town's
name. Dropping lone words with verb endings, and adding a few dozen common words, gave 1.16 phrases and
18.5 bytes. The second world was not looked at.

## Speed

Measured on a shared, heavily loaded AMD EPYC. Words outside the lexicon, hashtag splits and phrases are
kept in caches of one slot per hash, which need no lock.

| `BenchmarkExtract` | 1 core | 8 cores, wall time a report | Allocations |
|---|---|---|---|
| With the caches (chosen) | 4.4 µs | 0.62 µs | 1 to 3 |
| Without | 7.5 µs | 2.0 µs | 20 |

The benchmark's random texts are harder than the generator's, which take 2.6 to 3.4 µs on one core.
`NewExtractor` takes 5 ms and allocates 2 MB with no gazetteer, 8 ms and 3 MB with 1,000 places, and
160 ms and 41 MB with 50,000.

The built-in rules are 3,286 entries of 43 KB, or 16 KB under gzip. That is more than the smallest budget
for an epoch, so a cloudlet must start with them and be sent only differences.

## Wrong guesses

- "bridge collapse" as a phrase beat the context rules, and made "house near Pelican Bridge collapsed" a
  bridge. Things and damage words cover it without the phrase.
- A negation first reached over one word. In a text without punctuation that cancels real emergencies
  ("no help trapped in attic"), so it now cancels only the next word. It also cancelled "without water and
  food", until such phrases were listed as supplies.
- Every known tag first outranked the text, so a fire tagged "ems" was medical. A tag that only hints at
  a kind now yields to the text.
- Coordinates with two decimals look coarse, but the contract's own example gives them with
  `accuracy_m: 30`. A stated accuracy is believed.
