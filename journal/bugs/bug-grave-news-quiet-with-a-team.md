# Grave news was quieter at a scene with a team

- **Found by** a model tester in Chromium: "My son is not breathing, he is still inside" gave no sign on Live, because a boat had the scene.
- **It showed** in four more ways once Live had a list of news. That list stood beneath five scenes of a quarter of its urgency. It had three lines against their five, so the fourth gravest was silent. A second grave message made no sound while the first stayed the gravest. And "The boat left without us", after a closing, had no sign of danger in its words, and so ranked with "Thank you".
- **Cause:** News was judged by its words alone, as a footnote to the scenes that nobody has.
- **Fix:** Both lists have five places, and the one with the gravest scene comes first. The alarm sounds whenever the unread messages grow graver. The news of a call that had been closed has that call's whole plight, since nobody is on the way to it.
- **Test:** `board.TestGraveNewsIsAsLoudWithATeamAsWithout`.
- **Cost:** Live can have ten lines above the ranking. A thank-you that reopens a closed call sounds too. Words that crest cannot read as grave are listed, and make no sound, with a team or without.
