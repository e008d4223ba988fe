# The wider rule for all-clears ended troubles that went on

- **Found by** a model tester of the fixes, who read the [mended rule](bug-like-news-ends-vote.md) and wrote 54 remarks that the older one left standing.
- **It showed** so: "el 911 nos ignora", "it happened by accident", "he is normally healthy", "we dont need the police", "we found some, expired" and "me sofoco" each ended a vote.
- **Cause:** Words and idioms that had been added for one sense have another. "Got some" had been let end a lack of medicine.
- **Fix:** Those additions were undone or narrowed. A delivery ends nothing if the text goes on to something unknown.
- **Test:** `feature.TestGoodNewsInAnotherSenseEndsNothing`.
- **Cost:** "A neighbour brought some" no longer ends a need of insulin. Of the last blind set's 119 all-clears, two fewer are heard.
- **Left:** Each tester who read the rule found such senses, so more are likely. That is the known issue `like-news-ends-vote`.
