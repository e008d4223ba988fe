# A trained reader for stance, kinds and danger

## The problem

The lexicon knew only kinds. On freely worded messages it gave 70% of troubles a right kind, and 66% of denials,
all-clears, questions, offers and chatter made an event. [The first reader](reading-reports.md) had ruled out a model,
because cloudlets and hubs must agree. That was wrong: a linear model with integer weights agrees everywhere.

## The design

The model sums hashed features over each clause: words, stems, runs of letters, pairs, word groups, word fields and the
lexicon's findings. Each judgement is the sum over the clauses plus the best clause, so one clause can carry a trouble,
and a later one can deny it. Words that an operator changed are hidden from it. It is trained by AdaGrad on 16,269
model-written messages, varied and joined at random, on sentence patterns, and on [public data](../internal/step/sense/CREDITS.md).

## How it was measured

| Set | What it is | How far to trust it |
|---|---|---|
| Folds | Eighths of the corpus, held out in turn | Purposely oblique, so low. It grew as we worked, and its misses were studied. |
| Dev | 500 model-written messages by a writer who saw none of the project | Fair at first sight, flattering after: we wrote patterns and messages like its misses. |
| Test | 600 more by that writer | Never read, and scored four times. |
| Public | Disaster response messages and news, ten labels | Tuned on the validation part. The test part was scored six times, and a regression test watches its messages from the public. |

## Word vectors, or words that we list

The first model folded 60,000 pretrained word vectors into its weights. They came from two outside downloads and a Python
script, so nobody could train it again from the project. Without them it was far worse, which showed that what it lacked was
knowledge of words. `fields.txt` supplies that: about 2,500 words, by what they bring to mind.

| At first sight of dev | Right kind | Others that count, with a kind | Danger: recall, precision | Size |
|---|---|---|---|---|
| Lexicon alone | 0.65 | 0.55 | none | |
| Vectors, 3,726 messages ("Read stance, kinds and danger with a trained model") | 0.84 | 0.15 | 0.94, 0.89 | 2.3 MB |
| Fields, about 6,300 messages (chosen) | 0.92 | 0.11 | 0.96, 0.92 | 0.7 MB |

The rows differ in both corpus and design. Vectors with the larger corpus were not tried, and might be better still.

## What each change gained

On folds, each against the run before it. A difference of 0.01 is noise.

| Change | Right kind | Others that count, with a kind | Kept |
|---|---|---|---|
| No vectors, no fields | 0.72 | 0.16 | |
| More trust in runs of letters | 0.72 → 0.76 | no change | yes |
| Fields, written after seeing the folds' misses | 0.72 → 0.80 | no change | yes |
| Fields also stand in for a word's role and topic | 0.84 → 0.84 | 0.145 → 0.138 | yes |
| Five stances that compete, in place of two yes-or-no outputs | no change | no change | yes: disputes found rose from 0.78 to 0.85 |
| 550 terse non-reports, and more patterns | no change | 0.13 → 0.10 | yes |
| Twice the dropout | 0.72 → 0.70 | no change | no |
| Dropping weights under 5 units, not 3 (354 KB against 842) | 0.83 → 0.80 | 0.105 → 0.126 | no |
| Guessing a kind at any odds | 0.82 → 0.84 | 0.16 → 0.19 | no |

**Averaging eight models.** Two trainings that differed in a few patterns dropped 0.9% and 3.4% of one generated world's true
reports, because whole templates sat near the bar. The mean of eight dropped 1.4%, and took dev's false events from 0.049 to 0.022.

**Doubt counts.** A higher bar for trouble looked free on dev. Generated worlds showed that it dropped plain reports
("no hay agua en parque cedar") and troubles of unknown kinds (a geyser). So a kind that the lexicon states plainly earns credit,
each unfamiliar word counts against chatter, and no kind is guessed for a text that has one. In the `highlands` world,
the true reports that were dropped fell from 4.7% to 1.7%.

## Real messages

Adding the news lines to training first made the model worse than the lexicon (F1 0.59 against 0.61, validation). In a long
sentence, many weak words added up to a kind. Words now count less as a text grows, and the lexicon's findings have separate
weights in long texts: 0.64. Before that change, training on the public set alone reached only 0.62, and 0.71 on the test part, so the
model-written messages are not what holds it back. The labels are noisy: of 204 training messages from the public that are
labelled as floods, 69 have the word. The lexicon scores 0.69 on the test part; the goal of 0.76 is missed.

Tweets of five disasters teach stance. On two other disasters, the tweets of sympathy that count fell from 68% to 44%, and
rose to 53% once doubt counted.

## A second round

Fresh messages, written before the model had read any, gave it what the test had: 0.82, 0.07 and a recall of 0.89. So whole new files
were held out. Later files echo the misses of earlier ones, so these figures flatter too. Each row is one model, and 0.01 is noise.

| Held out | Change | Right kind | Others that count, with a kind | Danger: recall, precision | Kept |
|---|---|---|---|---|---|
| `street-*` | None | 0.82 | 0.06 | 0.88, 0.93 | |
| | 1,250 more words in fields | 0.84 | 0.09 | 0.89, 0.94 | yes |
| | And 1,800 more messages | 0.86 | 0.07 | 0.89, 0.91 | yes |
| | And every pair of fields as a feature | 0.86 | 0.07 | 0.90, 0.93 | no: slower |
| `coast`, `city`, `voices` | The first round's weights, with the new fields | 0.69 | 0.14 | 0.83, 0.91 | |
| | 3,100 more messages | 0.76 | 0.14 | 0.91, 0.88 | yes |
| | And hiding whole families of features, with 20 variants | 0.78 | 0.14 | 0.95, 0.83 | in part |
| Those and `street-b` | No hiding | 0.88 | 0.08 | 0.94, 0.87 | |
| | Hiding in every pass | 0.90 | 0.08 | 0.97, 0.85 | no |
| | Hiding in two passes of four | 0.89 | 0.07 | 0.97, 0.90 | yes |

Other rates, more passes, and more trust in runs of letters gained nothing.

- **Hiding in every pass** read "the fire is not out" as an all-clear. With pairs and shapes hidden, each word had to carry the label alone.
- **Rescue.** A sure danger lowers the bar for `rescue`, which gave about 0.02 in right kinds and no more wrong ones. Guessing a kind for
  every danger gave 0.01, but made "partido en dos" medical. A wrong kind keeps a report from its event, and no kind does not.
- **Size.** Dropping every weight under 2 units took 2.0 MB to 1.4 MB, and dev's danger precision from 0.82 to 0.76. Only the kinds' small weights are dropped now.
- **The first model was not shipped**, although it met the goal for kinds. It cost `highlands` 0.5 events shown once, over five seeds, was larger, and took 24% of
  a `gulf` sample for calls, against 19% before and 18% now. Pleas such as "911 not answering" had come to mean danger. Most of the rest there are armed robberies and rescues.
  The repairs were written after reading those worlds' misses, so the worlds are no longer a blind test of the reader.
- **Non-reports did not improve on the test**, while dev fell to 0.01. More of the same messages is unlikely to reach 0.05.
- **Real messages.** A logistic regression over words, letters and the lexicon's kinds, trained on the public set alone and given its best threshold, scores 0.66 on the
  validation part. The shipped model scores 0.63 there. Repeating the public messages, a lower bar, and separate word weights for long texts each gave under 0.01.
  The test part scores about 0.07 above validation, so 0.76 looks beyond a linear model on these labels.
- **Real tweets** gave "Earthquake at Powerful" and "Deaths at BBC". News words are now stop words, and a lone word that the model knows is no name.
  Capitalised words in headlines still become places, warnings read as events, and a typhoon's "signal no. 3" reads as communications.

## The result of two rounds

| | Right kind | Others that count, with a kind | Danger: recall, precision | Public F1 |
|---|---|---|---|---|
| Lexicon alone, test | 0.576 | 0.489 | none | 0.692 |
| Test, first scoring | 0.852 | 0.115 | 0.86, 0.76 | 0.710 |
| Test, after 230 more messages, mostly dangers (1.4 MB) | 0.855 | 0.096 | 0.88, 0.76 | 0.704 |
| The same on dev | 0.960 | 0.036 | 1.00, 0.88 | |
| Test, second round, first model (2.0 MB) | 0.906 | 0.100 | 0.96, 0.69 | 0.709 |
| Test, second round (1.6 MB) | 0.879 | 0.089 | 0.95, 0.70 | 0.712 |
| The same on dev | 0.978 | 0.013 | 1.00, 0.85 | |
| Goal | 0.90 | 0.05 | 0.95, 0.75 | 0.76 |

Two trainings from the same sources gave the same file. In a profile of `BenchmarkExtract` on a loaded machine, the model takes
37% of the time of reading a report, mostly in looking up and adding weights.

The gap between dev and test is what studying a set's misses buys on that set and nowhere else. On folds and dev, what is left is mostly
figurative speech, all-clears told as stories, and dangers that follow only from knowing the world. A linear model learns
those one phrase at a time.

## A third round: what misled on real data

We read the top 25 of Haiti, Houston and ten sets of tweets.

| What a commander saw | Cause | Remedy |
|---|---|---|
| "Tsunami at Chile" first in Costa Rica, and no "Earthquake at Costa Rica" | "alerta de tsunami" stated a tsunami, which hid the earthquake | Warnings are a stance, and a kind that is only warned of leaves a trouble. The earthquake now has 335 votes, and there is no tsunami. |
| "Building damage at Vean", "People trapped at Gusto" | The word after "@name:" did not count as a sentence's first, so its capital marked a name | A handle or a link ends a clause. |
| "Deaths at Climbs Dramatically" | Any word outside the lexicon could be a name | Words that careful writers put in lower case are everyday ones, and a clause in headline style has no proper nouns. This holds only where the kind is known, or "locusts" would no longer name its event. |
| "Aid needed - Fontamara" as medical | The public messages taught that Haiti's places meant what was needed there | Training hides their words that are not everyday ones. |
| "Communications down at Signal 2" | No storm bulletins in the corpus | They are warnings. |
| A collapse split from its death toll | Our own mistake: tweets taught that a kind without a clue is absent | Only texts with labelled kinds teach that, and a toll yields to its cause as the main kind. |

Still wrong, at up to 19 votes: speakers and reporters as places ("Fire at Diosdado Cabello"), and rescues that rest only on "#rescuePH".
Of tweets about donations, 30% count where 48% did. Those of sympathy did not improve.

### Settings

Five new files and the test set, about 2,100 messages, were held out. Each row is one model, and two seeds differ by 0.01.

| Change | Right kind | Others that count, with a kind | Danger: recall, precision | Kept |
|---|---|---|---|---|
| None | 0.88 | 0.15 | 0.97, 0.69 | |
| A rate of 0.12, not 0.3 | 0.86 | 0.16 | 0.97, 0.63 | no |
| Fading by 0.08, not 0.03 | 0.86 | 0.15 | 0.96, 0.67 | no |
| A rate of 0.7, with a dropout of 0.25 | 0.90 | 0.13 to 0.16 | 0.95, 0.77 | yes, with 0.35 |
| A rate of 1.5, or more trust in pairs, letters or the lexicon | no change | no change | no change | no |
| 700 more messages, and patterns of offers and warnings | 0.89 | 0.11 | 0.94, 0.78 | yes |
| No pairs of a word and a word's group | no change | no change | no change | yes: 24 fewer look-ups a report |
| Guessing a kind from -1/2, not from -1, in log odds | 0.002 less | 0.005 less | | yes, from -1/3 |

The two gains are the rate and the data. The messages of one writer echo each other, so the row of data flatters.
Each new file was read at first sight by a model that lacked it: right kinds were 0.81 to 0.89, and false events 0.07 to 0.22.

**There is no blind figure for the shipped model.** We studied the test's misses, after which it gave 0.92, 0.03 and 0.95, 0.78, and then
trained on it. On 173 last messages by the corpus's writer, the second round's model gave 0.84, 0.07 and 1.00, 0.68, and ours 0.84, 0.05 and 1.00, 0.66.
After 200 more messages like those misses, and with the bar for danger back at -2, it gives 0.90, 0.01 and 1.00, 0.72.

Public F1 stays at 0.71. In the validation part, "I can't find food nor water to drink" is labelled electricity and fire, and neither food
nor water. News lines score 0.56 there and messages 0.72.

### Calls on the daily workload

Of 20,000 generated reports (seed 5), matched to the generator's wordings, which are model-labelled:

| | Share of all reports | Read as danger before | Now |
|---|---|---|---|
| Trapped, stranded, badly hurt, out of oxygen, under fire | 9.3% | 8.6% | 9.1% |
| Doubtful: dialysis overdue, out of insulin, needs sewing up | 1.1% | 0.5% | 0.5% |
| All others | 89.7% | 3.5% | 1.1% |

So 12.7% became 10.8%, and the rest is the workload's own: it has far more than the 2% that calls were sized for.

- **A first retraining lost half of the bare "need rescue".** Patterns had left its danger open, and the new calm messages filled the gap.
  No test saw it. This table did, and a test now does.
- **A long text drowned its call.** Scores are sums, so 680 idle words outweighed "we are trapped in the attic". Past 40 words, a clause that is a sure danger stands.
