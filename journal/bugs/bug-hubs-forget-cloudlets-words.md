# After a restore or an operation's start, rankings lacked the whole fleet

- **Found by** a model tester (`switch_after_gazetteer_stops_rankings`, `switch_forgets_cloudlets_rules`, `restore_forgets_cloudlets_rules`, `new_disk_on_half_spent_cap`).
- **It showed** so: Two `add-place` rulings in a drill, a large gazetteer and `operation start` gave 45 empty rankings in a row, with every healthy cloudlet `late`. A restore from before two edits of the gazetteer did the same. And a cloudlet with a new disk and a half-spent daily cap counted in no ranking.
- **Cause:** A cloudlet keeps its last two vocabularies, and the hub can read its votes only by one that the ledger has. A new operation keeps only the first and last rules, and a restore loses the later ones. So nothing could be read until the whole gazetteer had crossed each link. Under a half-spent cap it never did.
- **Fix:** A Hello also names the vocabulary in the cloudlet's settings. A hub that knows neither slot has the cloudlet go back to that, which takes one parcel. It then counts, and the update starts from there. A cloudlet whose cap holds its gazetteer back counts by the first rules meanwhile.
- **Not chosen:** Keeping an ended operation's rules. That would not help after a restore, and a purge would have to spare them.
- **Tests:** `rounds.TestHubsThatKnowNeitherOfACloudletsVocabulariesCountItAtOnce`, `TestACloudletWhoseCapKeepsItsGazetteerAwayIsCounted`. All four scripts are right.
- **Cost:** 17 bytes in a Hello. Until the gazetteer has come again, such a cloudlet's form, calls and votes go by the rules that it was set up with, so an event can split. A gazetteer that was loaded after the set-up is still sent whole.
- **Open,** as `restore-sends-the-whole-gazetteer`. A switch now [keeps the last 32 gazetteers](bug-switch-forgets-gazetteers.md), so what is left is mostly a restore from before two loads. The cloudlet then holds nearly the right gazetteer, but the hub has no base to write a difference against.
  Leaving the cloudlet out meanwhile is the bug above.

## A failed attempt: digests of buckets

"Try digests of buckets for a gazetteer that restored hubs do not know" put 64 digests of the cloudlet's gazetteer into its Hello. The hub then sent only the buckets that differed. These are the bytes of that update:

| Places that differ | Of 3,000 | Of 30,000 |
|---|---|---|
| 1 | 2,026 | 8,765 |
| 10 | 16,153 | 72,663 |
| 50 | 48,356 | 246,706 |
| 300 | 74,766 | 414,607 |
| The whole gazetteer, as today | 40,509 | 385,512 |

The marked test passed, since its gazetteers differ by a place or two. It was undone all the same:

- A load that changes a few dozen places saves little or nothing. The cloudlet goes by its first rules for about as long, so the bug stays for most loads.
- Once a gazetteer has been loaded, each Hello grows by 256 bytes, for good. A new leader of 300 cloudlets takes 77 kB more just when it is late.
- The update replaces the very vocabulary that the cloudlet is being counted by. No other delivery does, and the rounds were not checked for that.

Enough buckets for a real load need a question of their own, asked only after a restore. That was not built.
