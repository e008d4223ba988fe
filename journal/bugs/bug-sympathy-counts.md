# Some messages of sympathy count

- **Found by** the reader's own measurements.
- **It shows** so: "Korvel is burning and my heart is broken" is a vote, as are 23% of the tweets of sympathy in five disasters that the model was not taught.
- **Cause:** Most that count with a kind also state the trouble, or forward news of it. Most of the rest are in other languages, which always count.
- **Fix:** Open.
- **Test:** `feature.TestSympathyIsNoVote`, marked as a known bug.
- **Tried and failed:** Making an aside of a text with a word of prayer or grief, on the ten disasters of CrisisLex. It dropped 101 of the 264 tweets of sympathy that count,
  and also 56 that are labelled as reports of harm. Sparing texts with a number gave 88 and 26. People in trouble ask for prayers too, and in doubt a vote stands.
- **Outcome:** Rarer, and still open. With [moods and more examples](../five-languages.md), 25% of one held-out flood's tweets of sympathy count, where 36% did.
