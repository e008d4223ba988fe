# After a restore or an operation's start, rankings lacked the whole fleet

- **Found by** a model tester (`switch_after_gazetteer_stops_rankings`, `switch_forgets_cloudlets_rules`, `restore_forgets_cloudlets_rules`, `new_disk_on_half_spent_cap`).
- **It showed** so: Two `add-place` rulings in a drill, a large gazetteer and `operation start` gave 45 empty rankings in a row, with every healthy cloudlet `late`. A restore from before two edits of the gazetteer did the same. And a cloudlet with a new disk and a half-spent daily cap counted in no ranking.
- **Cause:** A cloudlet keeps its last two vocabularies, and the hub can read its votes only by one that the ledger has. A new operation keeps only the first and last rules, and a restore loses the later ones. So nothing could be read until the whole gazetteer had crossed each link. Under a half-spent cap it never did.
- **Fix:** A Hello also names the vocabulary in the cloudlet's settings. A hub that knows neither slot has the cloudlet go back to that, which takes one parcel. It then counts, and the update starts from there. A cloudlet whose cap holds its gazetteer back counts by the first rules meanwhile.
- **Not chosen:** Keeping an ended operation's rules. That would not help after a restore, and a purge would have to spare them.
- **Tests:** `rounds.TestHubsThatKnowNeitherOfACloudletsVocabulariesCountItAtOnce`, `TestACloudletWhoseCapKeepsItsGazetteerAwayIsCounted`. All four scripts are right.
- **Cost:** 17 bytes in a Hello. Until the gazetteer has come again, such a cloudlet's form, calls and votes go by the rules that it was set up with, so an event can split. A gazetteer that was loaded after the set-up is still sent whole.
- **Open,** as `restore-sends-the-whole-gazetteer`. A switch now [keeps the last 32 gazetteers](bug-switch-forgets-gazetteers.md), so what is left is mostly a restore from before two loads. The cloudlet then holds nearly the right gazetteer, but the hub has no base to write a difference against.
  Comparing the digests of a few hundred buckets of entries would find that difference in one round trip. It needs a new message, and was not tried. Leaving the cloudlet out meanwhile is the bug above.
