# A plea of one word in Latin letters makes no call

Fixed for listed words. A model tester found it with `probe.py`, on a real cluster. It showed in two runs of two, and each import exited with 0.

## Steps

Import a row whose `Message` is `Roof damage`, with `Hilfe`, `Socorro` or `Saklolo` under `Extra`. It reaches neither the calls nor the unread texts. With `Помогите` or `救命` it does reach a row.

## Cause

`keepCall` reads a lone unknown word only if it is in another script, since in Latin letters it is usually a name. Why the Spanish `Socorro` is missed was not traced.

## Fix

`crest read` gives the same answer for "Hilfe" and "Android": unread, with a plea chance of 5. So no rule on the reader's output can part them, and taking
every unknown word for a plea would make a call of each row that has a name or a make. Only knowing the word decides. The cry for help is a small closed class,
so `words/patterns.yaml` lists it for about 25 languages, from a model's knowledge and unchecked by speakers. A cell that is only such a word makes its row a call.
A lone word that is not listed still makes none.

## Test

`TestAOneWordPleaInLatinLettersMakesACall`.
