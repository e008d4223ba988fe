# An unknown word made a remark an all-clear

- **Found by** a model's recorded run, whose texts end in made-up words.
- **It showed** so: "We have a dog with us zqritedapu" marked its sender's call. So did 29 of 2,000 such words.
- **Cause:** The model reads an unknown word by its letters, and some look like good news.
- **Fix:** An all-clear marks a row only if it is still good news without its unknown words.
- **Test:** `alarm.TestNoUnknownWordMakesARemarkAnAllClear`.
- **Cost:** A badly misspelt all-clear may mark nothing.
- **What is left:** The count still goes by the model alone.
