# A copy took a hidden photo's place

- **Found by** a model tester of the calls.
- **It showed** so: After a merge brought a smaller copy into the event.
- **Cause:** Only fetching compared looks.
- **Fix:** Choosing what to show does too.
- **Tests:** `gallery.TestACopyThatIsHereAlreadyDoesNotTakeAHiddenPhotosPlace`.
- **Cost:** A look-alike that was already shown goes with the hidden photo. The first version forgot the looks that outlast a restore; the restore's own case showed that.
