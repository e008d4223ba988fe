# An alias of a place that was gone seemed to hold

- **Found by** a model tester, as a lead.
- **Cause:** An `add-alias` names its place. A new gazetteer without that name left it with no effect, and only rulings on events could lapse.
- **Fix:** It is listed as lapsed while the gazetteer lacks the place.
- **Test:** `api.TestAPlacesAliasHasLapsedWhileTheGazetteerLacksThePlace`.
- **Cost:** A list of rulings makes one pass over the gazetteer for each such alias.
