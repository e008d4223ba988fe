# A plea of one word in Latin letters makes no call

Open. A model tester found it with `probe.py`, on a real cluster. It showed in two runs of two, and each import exited with 0.

## Steps

Import a row whose `Message` is `Roof damage`, with `Hilfe`, `Socorro` or `Saklolo` under `Extra`. It reaches neither the calls nor the unread texts. With `Помогите` or `救命` it does reach a row.

## Cause

`keepCall` reads a lone unknown word only if it is in another script, since in Latin letters it is usually a name. Why the Spanish `Socorro` is missed was not traced.

## Test

`TestAOneWordPleaInLatinLettersMakesACall`, marked `one-word-plea-in-unknown-column`.
