# A network as the reader, and then as its second opinion

[One judge](one-judge.md) has replaced this design.

## The problem

On [sealed sets](five-languages.md#the-sealed-sets) the linear model gave 77% to 83% of troubles a right kind, and 23% to 43% of jokes, memories, sympathy and appeals voted.
Around it stood 2,600 lines of rules for pleas and all-clears. We set out to replace both with one trained model. All messages here are model-written and model-labelled.

We guessed that the limit was knowledge of words, and wanted pretrained vectors. The one listed Go module that ships a sentence model holds only a pointer to its weights, so we had none.

## The network

A word's vector of 48 is the sum of those of its spelling, letters, ending and groups. 128 detectors see each word with its neighbours, the fading earlier words of its clause,
and the means of the clause and the text. Their maxima feed 64 units, and both feed the answers. A glossed text's own words follow its English.
What a word adds to the detectors is worked out once, so reading is additions of four 16-bit lanes at a time: about 19 µs on a loaded machine. Integers and floats differ by 0.03 in log odds.

[The earlier network](five-languages.md#a-network) learnt nothing by itself. This one did at once. On a held-out sixth of the corpus, with no plea rules around the networks:

| Design | Right kind | Others that vote | Pleas heard; precision |
|---|---|---|---|
| One linear model, with its rules | 0.859 | 0.129 | 0.944; 0.79 |
| Network, 2 rounds | 0.792 | 0.213 | 0.933; 0.67 |
| 12 rounds | 0.850 | 0.150 | 0.928; 0.80 |
| Its vectors' rate 0.12, not 0.05 | 0.870 | 0.143 | 0.946; 0.78 |
| 1,000 more messages, endings, and dropping whole words | 0.873 | 0.146 | 0.937; 0.79 |
| Four to six times the weight decay, more dropout, and 20 rounds | 0.862 | 0.155 | 0.930; 0.78 |

The last two rows hold out a sixth of the new messages too. Two runs differ by about 0.01, so the network only equals the linear model.

## Why it did not replace anything

01aaaaae is the network alone, with the rules deleted. About 45 of the reader's tests failed, and they showed that it does not generalise by rule:
"there is no fire at X" ended a gas leak, and "our boat is sinking" was no call, although both forms were taught.
With the rules back, it still read the generated worlds worse: of 173,878 true reports in `gulf`, 1,760 did not vote against 1,176, and calls rose from 28,486 to 33,200. The linear model has been mended on those worlds, so that flatters it.
Nor was it quicker, as we had expected: 73 µs a report against 61.

We turned off the plea rules in turn around the network. Only `doubtsALife` moved the held-out sixth, from 0.954 to 0.938. The others stay, since each holds a fault that a test repeats. **The reader has grown by about 1,200 lines, and its trainer by 1,100.**

## What shipped

The linear weights are unchanged. Where that model is in doubt, each score is the mean of the two.

| Three linear models and a network, none taught the sixth | Troubles that vote | Right kind | Others that vote | Pleas; precision |
|---|---|---|---|---|
| Linear | 0.967 | 0.854 | 0.129 | 0.957; 0.76 |
| Network, with the same rules and bars | 0.958 | 0.872 | 0.162 | 0.950; 0.76 |
| The mean, always | 0.964 | 0.875 | 0.111 | 0.957; 0.80 |
| Only in doubt | 0.964 | 0.872 | 0.111 | 0.957; 0.81 |
| And it cannot weaken a plain trouble, or a call about somebody (shipped) | 0.965 | 0.873 | 0.118 | 0.964; 0.78 |

Without that guard "fire at safe harbor school" was a dispute, and "family of 6, waist deep water" no call. The bars were chosen on this sixth.
F1 on real messages rose from 0.71 to 0.727. Of 60 held-out jokes and the like, 11 vote where 14 did. In `gulf`, about 1,500 more reports of 200,000 have a kind, 297 more other messages vote, and calls rose by 3%.

Our own fresh messages told us little: the old reader gave 98% of the English and Spanish troubles a right kind, where the sealed writer's gave 80%. We do not know what makes that set harder.

We trained five last networks, of two courses. Each misread one sentence of the tests, and a different one. We shipped seed 3 of the later course, and changed a bar for its sentence.
The tests' sentences are now partly in the training data, so they guard against old faults and measure nothing.

## Reading once

| At a cloudlet | Change |
|---|---|
| The search for calls and the count each read a report | The first leaves its reading for the second |
| `UnitOf` read each call in full, 10% of a loaded cloudlet's CPU | It only finds the words and addresses |
| A receipt's doubt of an out-of-town pin took a full reading, 21% | The same, unless a listed place or a relative is named |
| Each call read the constant "we are trapped" | A constant |
| Set phrases and terms looked words up in lists and maps | Each word keeps those facts |
| Sure troubles were parsed for good news, 14% to 22% of a reading | Fewer are, with the same result on 200,000 reports |

One reading of `gulf` takes 55 to 57 µs with the network, against 58 to 61 without these changes and without it, in three runs side by side. The goal was 20 µs. What is left is spread thin: a quarter each for the words and the models.
