# A real victim's held plea was hidden after a drill, for as long as its mirror was down

- **Found by** a model tester, with `held_real_plea_is_dropped_with_drill`. An earlier fix covered a denial that was held beside the plea.
- **It showed so:** p0 held reports for its mirror in a drill, and was cut off. Ana pleaded there, and said that it was no drill at p1. The storm had only those words.
- **Cause:** A cloudlet that holds reports follows no order, so it never learnt that she was real. The hubs left her call out as an actor's.
- **Fix:** The ledger takes a held call whose sender the switch has taken along, or a fetch has named. If such a fetch comes later, the leader ends that link, since held calls come again on the next.
- **Cost:** The link is ended only once it has lasted about a fifth of an epoch, and the plea can wait up to an epoch for that.
- **Tests:** `ledger.TestAHeldCallOutlastsADrillOnlyIfItsSenderIsKnownToBeReal`. The tester's script, with the denial moved to p1, fails without the fix and passes with it, before the switch and after. Only that script shows the new link.
