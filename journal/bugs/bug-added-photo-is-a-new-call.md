# Adding a photo sent the old call as the newest word

- **Found by** a model tester of the form.
- **It showed** so: It reopened a closed call, erased an all-clear, and could move the call.
- **Cause:** A photo is added by a correction that repeats the words.
- **Fix:** A correction that changes only photos is not sent, and later ones name the version before it. If it gives a call its first position, only that travels.
- **Tests:** `alarm.TestAnAddedPhotoIsNoNews`.
- **Cost:** None. This covers calls; votes are counted elsewhere.
