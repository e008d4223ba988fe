# A mark-false hid a real fire after the false reports had faded

**Found by** a model tester, with `mark_false_outlasts_its_reports`.

**Steps.** Use epochs of 4 s and a window of 6.

1. Save 50 people's reports of a fire in epoch e.
2. Mark it false after the ranking of e + 4.
3. In e + 7, save 40 other people's reports of the fire.

**How it showed.** Four complete rankings in a row were empty, with nothing `unresolved`. If the ruling comes in e, all have the 40. Likewise, merge rows of 50 and 5, mark the whole false and undo the merge: 30 new reporters do not bring back the part that had 5.

**Cause,** from reading the code. `step.recentlyClosed` keeps `Closing.Earlier` for a window after the ruling, and not after the reports. It does so for each part, and even when no cloudlet is missing.

**Open.** It has no fix or Go test yet.
