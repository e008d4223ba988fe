# An unknown word made a remark an all-clear

- **Found by** a model's recorded run, whose texts end in made-up words.
- **It showed** so: "We have a dog with us zqritedapu" marked its sender's call. So did 29 of 2,000 such words.
- **Cause:** The model reads an unknown word by its letters, and some look like good news.
- **Fix:** [The reader](bug-remark-ends-a-plea.md) lets no unknown word make an all-clear of a remark about people.
- **Test:** `alarm.TestNoUnknownWordMakesARemarkAnAllClear`.
