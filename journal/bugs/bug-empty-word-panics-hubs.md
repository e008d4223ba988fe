# One report panicked every leading hub

**Found by.** A model tester of the store.

**How it showed.** "Worst flooding since ʼ05" stopped each hub that led, again at every start.

**Cause.** U+02BC is a letter to Unicode and folds to nothing. The tokenizer kept the empty word, and learning took its first byte.

**Fix.** No word starts with such a letter, `add` drops any token that folds to nothing, and no key is empty. Fuzzing found a second panic, in cloudlets: a listed place whose own name has no word, met by an alias that is an address.

**Test.** `central.TestNoTextStopsARanking` and `FuzzRankOddText`, which run the whole ranking.

**Cost.** Nothing.

**Tried and failed.** Nothing.
