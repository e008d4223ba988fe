# A district can miss a crowd that its sample lacks

This is open, as `district-misses-unsampled-crowd`.

- **Found by** a model's reading of [the bound on a district's sample](bug-district-hides-late-event.md).
- **It shows** so: 110 people report a new fire, and none is drawn. The district's last row is lighter, and nothing is unresolved. By chance that befalls about one in 700 of the groups that would just rank, and far fewer of the heavier ones.
- **Cause:** The region's ranking has guards, which are weighed exactly. A district has only a sample.
- **No sample can do.** Take a fleet with an undrawn crowd, and one where the same people report unrelated troubles, and are undrawn too. Both send the same sample and the same totals.
- **Failed attempt:** "Try weighing the guards at the lowest district's threshold". It found the crowd. But the quietest district then sets the weight from which every guard is pulled.
  In the simulator at the peak, on the smallest budget, neither of two epochs came to count every cloudlet. Behind a thin line a ranking took 5.8 s. With 3,000 households, the region's ranking gained three unresolved entries. It was reverted.
- **Test:** `events.TestADistrictMissesNoCrowdThatItsSampleLacks`, marked. It picks senders whom the hash does not draw.
