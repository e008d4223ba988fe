# A rescue's ID and row became a fire's in the next town

- **Found by** a model tester, with `rescue_id_becomes_a_far_fire`. 57703f77 has it too.
- **It showed** so: six people told from their homes of a boy in a drain behind Ibis Church. Then twenty pinned a fire at a church of that name, 9 km off. The rescue's ID became the fire's, with 26 reports.
- **Cause:** No witness had placed the rescue, so its reports joined the only scene with that name. Casualties may be a part of any hazard, so no rule kept the ID.
- **Fix:** `partFarCasualties` gives such an event its reports back, if they are at least three, do not mention the hazard, and that is pinned over 5 km off.
- **Wrong guess:** The first form asked for an event with no position. It passed our test, and failed the tester's script, where one stray pin had given the rescue a place. The rule now asks that no witnesses have placed it.
- **That fix parted too much.** A tester showed "Many injured on Pelican Bridge" beside the bridge's collapse, and one school's fire beside its trapped children, all at one cloudlet (`bridge_and_its_injured_stay_two`). The rule now spares bridges and the like, and any hazard of which a quarter of the witnesses use the casualties' cloudlets. `events.TestCasualtiesJoinTheirLaterCauseAtABridgeOrAtTheirOwnCloudlet` shows it.
- **Cost:** If people in another town tell first of those who are trapped, and witnesses then pin the cause, there are two rows (`far-casualties-keep-a-second-row`). Their words are those of a namesake's rescue. [The worlds](../worlds-after-the-fixes.md) were scored with it.
- **Left:** `far-fire-takes-a-later-rescue`. If the fire is first, the rescue's reports are just what its victims' relatives would send. No fix was tried.
- **Test:** `events.TestARescuesIDDoesNotBecomeANamesakesFire`. The script is right on four seeds.
