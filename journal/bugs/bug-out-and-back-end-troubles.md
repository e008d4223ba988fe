# "The storm knocked out our power" was an all-clear

- **Found by** a model tester. So was "fire!! everyone is running out".
- **Cause:** Most taught messages with "out" or "back" are good news, so the network leans that way wherever it sees them.
- **Fix:** `feature/particles.go` overrules it if a text has no other good news, and a verb cuts a service, a hazard is back, or people are out after a bare cry of one.
- **Tests:** `feature.TestOutAndBackAreNoAllClearOfWhatTheyMakeWorse` and `train.TestOutAndBackEndFewStandingTroubles`.

Two ways were built. A model wrote all sentences, to be hard, and also wrote the rules and the lessons, so the figures flatter both. One rule was mended by the first set's misses. The second set was written after that.

| Troubles ended; all-clears heard | First set, of 50; 35 | Second, of 39; 30 | Five older sets, of 316; 233 |
|---|---|---|---|
| Before | 7; 26 | 5; 25 | 1; 197 |
| The rules (chosen) | 2; 26 | 0; 24 | 1; 197 |
| 35 lines of lessons, and 21 rounds of training | 2; 30 | 0; 30 | 1; 193 |
| Both | 1; 30 | 0; 29 | not read |

On these two sets, the rules miss both goals: 2.2% are ended, and 77% are heard. Over all seven, 0.7% are ended and 83% heard.

Training is better here, and is the next thing to do: the lessons are in the commit "Teach the reader what begins a trouble with out, off and back". It was put off because new weights change readings everywhere, the tests that rest on them were not run, and every cloudlet would have to be sent them. It still took "the fire is back" for an all-clear.

## A lone first name

"Ana" alone is still a call, with either network. A rule for the lexicon's words for names would also have passed over a lone "Sugar", which a diabetic may write. So it was taken back: a false call costs less.
