# A third of plain all-clears went unheard, and some remarks ended votes

- **Found by** a model that wrote 229 conversations blind: 3 of 149 troubles were ended, and 52 of 80 all-clears heard.
- **It showed** so: "false alarm just steam" and "road is clear and open again" ended nothing. "La comida ya llego falta la insulina" and "nevermind the back door" ended calls.
  A test that joins good news to news that the trouble goes on found more: "ya llego la comida, no podemos salir", "el incendio no para".
- **Causes:** A text without commas was one statement, so its second half hid the news or took its verb. Whoever did the deed, or with what, was taken for an unknown subject.
  Idioms and the forms of Spanish verbs were unknown. A negation anywhere beside a hazard denied it. Kinds that go together, as a flood and its road do, had each to be ended by name.
- **Fix, in part:** `feature/runon.go` finds where a comma would stand, `doers.go` sets the doer aside, and `idioms.go` has the idioms and verb endings.
  What is still lacked or follows "just" is taken out of what a text ends. A later statement can take the news back, and the model reads the rest of the text alone. The words overrule a model that is nearly of their mind.
- **Tests:** `feature/runon_test.go`, `testdata/run-ons.txt`, and `central.TestStandingTroublesStayRankedAndAllClearsAreHeard`, which scores any file through a whole ranking.
- **Cost:** Of the training messages' denials and all-clears, about 75 no longer dispute and 140 now do. None of their troubles, nor of 6,000 short real messages, lost its vote.
  Of 12,000 texts that join an all-clear to an unrelated trouble, often with no comma, about 30 lose a vote or a call that they had, and 80 gain one.

Each set below was written by the model that mended the rule, as pairs that differ by a word or two, and scored once before the rule was mended after it.

| Set | Standing troubles ended: before any mending, at first sight | All-clears heard |
|---|---|---|
| 430, of rare wordings | 6 and 8 of 221 | 109 and 120 of 209 |
| 321 | 8 and 10 of 172 | 105 and 115 of 149 |
| 180, of several clauses | 4 and 3 of 92 | 42 and 56 of 88 |
| 237 | 5 and 4 of 125 | 73 and 84 of 112 |
| 172 | 2 and 2 of 86 | 56 and 68 of 86 |
| 142 | 2 of 71, at first sight | 53 of 71 |
| 100, very colloquial | 0 of 50 | 31 of 50 |

Another model then wrote 296 blind. The rule ended 0 of 176 and heard 87 of 119; before this work, 0 and 67.

- **Tried and failed:** Letting sure good news overrule the model, whatever else was said, lost one call in a hundred of those joined texts. Letting any word of rescue do so made all-clears of "get us out" and "haven't heard from her". Taking "X has power again" for the sender's own
  ended a street's outage with the hospital's.
- **Still open:** Good news of a thing that the report names only as a landmark or a part ends it: "walmart is not on fire", after "the woods behind walmart are on fire".
  A vote keeps seven bytes for what its report speaks of, and not what each word was in its sentence. `feature.TestGoodNewsOfALikeTroubleEndsNothing` is marked.

**The last measure.** Another model wrote 302 conversations without having seen crest, and scored them once at 5bd275c: none of 182 standing troubles was ended, and 85 of 120 all-clears were heard. docs/reading.md gives these. "He was picked up by a stranger" still ends the report of a missing child.
