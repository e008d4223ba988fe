# A ruled split was followed by a split that nobody asked for

- **Found by** a model tester, as a lead, and then by a seeded search.
- **It showed** so: A commander split a fire during a blackout. The next ranking announced that the new part had split into both parts, although no ranking had shown it. It happened in 8 of 500 stories.
- **Cause:** Reports without a pin suit both parts. `Learn` took them to be counted for the part that they matched, and announced it when they shifted.
- **Fix:** A shift between events that a ruling holds apart is not announced if the trail's reports are already led there by an announcement.
- **Test:** `rulings.TestASplitThatIsRuledInABlackoutIsAnnouncedAsOneSplit`.
- **Cost:** None.
