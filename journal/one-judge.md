# One judge: the network replaces the rules and the linear model

## The problem

The reader had a linear model, a network as its [second opinion](second-opinion.md), and 3,000 lines of rules for pleas and all-clears, most written for one sentence.
Four known issues stayed open, since each needed knowledge that no rule has: `indirect-plea-is-no-call`, `harmless-remark-is-a-call`, `like-news-ends-vote` and `sympathy-counts`.
The earlier try at a network alone failed 45 tests, and each new training misread a different sentence.

## The design

One network reads a text once, and gives its kinds, stance, danger and a gist by which later news is matched to each report.
The sentences of the tests are a table of [settled readings](../internal/lab/train/settled/README.md), and training goes on until none is wrong.

- **The network.** A word's vector of 64 is the sum of those of its spelling, letters and groups. Two gated memories run through the text, one from each end, and 256 detectors look at each word between them.
  A gate depends only on its word, so all that a word brings is worked out once. The lexicon's findings are marks on words. Four small functions do the arithmetic in 16 bits, in AVX2 or in plain Go with the same result.
- **Later news.** The network learns a *stress* for each word: how much it matters whether the report speaks of that too. That replaced the parser of statements.
- **Settled readings.** We logged what the old reader made of each sentence of the tests and scripts: 13,700 with their combinations and the lexicon's entries. A network that was not taught them got 4% wrong.
  They are in every round, a wrong one is drilled more, and short rounds at a low rate follow until none is wrong. That takes 4 to 10.
- **Data.** About 2,000 new lines, many with choices: troubles told by their signs, wit without a laugh, long posts, and like news. Training now also adds texting spellings, several typos, rambling and names.

All messages and labels here are a model's, but for the public sets.

## The result

We wrote `testdata/typed` first. The old reader gave 95% of its troubles a right kind, so it could tell nothing. `hard.txt` avoids each trouble's plain word, and gave 83%, as the sealed sets had.
**Both flatter the new reader**, since we wrote training data after seeing them.

| | Before | Now |
|---|---|---|
| Right kind: typed; hard | 0.95; 0.83 | 0.96; 0.90 |
| Others that vote: typed; hard; the 60 of `chatter.txt` | 0.15; 0.52; 0.18 | 0.13; 0.28; 0.13 |
| All-clears heard, of 235 in four sets; standing troubles ended, of 288 | 168; 2 | 205; 0 |
| A held-out sixth of the corpus: right kind; others that vote; pleas and their precision | 0.873; 0.118; 0.964, 0.78 | 0.880; 0.167; 0.955, 0.75 |
| F1 on real messages: validation; test | 0.647; 0.73 | 0.621; 0.72 |
| Real tweets that vote: sympathy; donations. Off-topic calls, of 4,842 | 0.27; 0.19; 255 | 0.22; 0.21; 294 |
| Haiti's 69 titles of "People trapped" that are calls, without a tag | 68 | 69 |
| `gulf`, 300,000 reports: true ones that do not vote; others that vote; calls | 1,629; 5,727; 44,965 | 1,070; 4,484; 53,895 |
| CPU for a report there, three runs side by side on a loaded machine | 56 to 64 µs | 30 to 36 µs |
| Lines in `feature`; `sense` | 11,229; 1,902 | 8,351; 1,354 |

The sixth was scored by a 24-round network before the last changes, and has since gained harder lines. Even so, **one network tells troubles from other messages less well than the two old models together**,
real F1 fell, and a fifth more reports are calls. The gains are in all-clears, in the sorts that got data, and in speed. `corpus/worlds.txt` has 416 misreadings from `gulf` and `highlands`, so those worlds are no test.
In the strangers' worlds `tags`, `nicknames` and `template`, 16 to 25 of about 36,000 true reports do not vote, where 4 or 5 did not.

## What we tried

One run each, on the sixth. Two runs differ by about 0.01.

| Change | Right kind | Others that vote | Kept |
|---|---|---|---|
| The first network, 6 rounds | 0.845 | 0.149 | |
| New data and words | 0.859 | 0.152 | yes: hard jokes fell from 0.45 to 0.21 |
| Learning each text again with its vectors moved the wrong way | 0.848 | 0.160 | no |
| A summed path beside the detectors, with less dropout | 0.864 | 0.148 | the path |
| Half the dense rate, and larger steps for vectors | 0.861 | 0.189 | no |
| The reverse | 0.868 | 0.158 | in part |
| 16 rounds, not 6 | 0.880 | 0.144 | 32 |

The mean of two networks gained 0.005 in others that vote, which is not worth twice the time. We guessed that a better shape would gain much. Only rounds and data did.

## What each remaining rule earns

Each was turned off in turn. "Talks" are the 235 and 288 above.

| Rule | Without it |
|---|---|
| Guessing the best kind | Right kind 0.873 → 0.844 |
| A lower bar for a kind that the lexicon states | Real F1 0.620 → 0.585 |
| A lower bar for a danger to somebody | Pleas 0.955 → 0.944; precision 0.75 → 0.78 |
| Credit for a plainly stated kind | Troubles that vote 0.966 → 0.964, others 0.167 → 0.145. So it was halved |
| Credit for strange words | 11 true reports of `nicknames` are lost, not 4 |
| Credit for somebody plainly trapped | Pleas 0.955 → 0.954. One training missed "gen moun anba dekomb" |
| News of other people ends nothing | Talks: 4 more heard, 1 more wrongly ended |
| A sender who may be only a witness | Talks: 3 fewer heard |
| Another flat or place; a plea in one clause of a long text; a narrow dispute; a named victim; headlines; moved spaces; a stop after "St"; who did the deed; lists of supplies | At most one all-clear on held-out sets. All but the other place were needed for a test, under some training |
| A lack that follows its supplies | Nothing. It can go with the next training, whose clues it changes |

The package was not halved. What is left is mostly addresses, names and the gazetteer, for which we have no labels to train on.

## What went wrong

- **Held-out pairs hid unsafe endings.** 62c69c69 wrongly ended 1 of 288. Then we crossed 35 plain reports with about 110 terse replies, and compared with the old rules: "its over" and "they were rescued" ended "We are trapped",
  and "they put it out" ended a flood. Nobody writes such pairs for a test, and the rules got them right by construction. `talks/en-terse.txt` now teaches the whole grid. The network still leaves 239 of the rules' 657 endings there unheard, many of them rightly.
- **"Off the topic" is not chatter.** One training read "árboles caídos en X" as an aside. Such tweets tell of other troubles, and their hidden names teach that unknown words are chatter. Those are now left out.
- **Each training misreads a different rare sentence**, as before. The table ends that only for what is in it.
- Skipping "los" as an article made two settled pairs contradict each other. Settled Vietnamese sentences, taught as English, made their words familiar and stopped the gloss.

The weights are those that ba0027a5 trains. The next commit changed bars, which training reads by, so it gives another file.

## Speed

The goal was 15 µs. About 300,000 multiplications a report need 3 µs at 32 a cycle; the network takes about 10, since each word brings 1.1 KB from memory. Words and addresses take another third, and the rest is spread thin.
In two noisy rounds, keeping a word's lists with it gained 3% to 11%, a cache with two ways nothing that we could see but 0.6 allocations, and not scoring slogans as tags 9% to 20%. A report makes 7 allocations, down from 10.
Nobody has timed the plain Go that a processor without AVX2 runs. It may be slower than the old reader.
