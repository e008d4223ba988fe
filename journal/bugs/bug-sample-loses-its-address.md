# A long sample text lost its address

- **Found by** a model tester, on a shift.
- **It showed** as a sample that ended in "…" after 500 bytes. The typed place comes last, so it went first.
- **Cause:** The cut dates from when only excerpts crossed the link. The hub has had the whole report since. Keeping a tail had been rejected, since half a phone number is not redacted.
- **Fix:** An event's samples are whole. The list of late events still has excerpts, and leads to that page.
- **Test:** `gallery.TestALongSampleKeepsItsAddress`.
- **Cost:** No byte on a link. An event's reply grows for the one report in a hundred that is longer, by up to 32 KB.
