# Learning panicked at a region's ordinary peak

- **Found by** scoring a new seed: `crest-bench generate peak --case region --seed 99303`. 21001be6 panics there too. No earlier seed of the peak had shown it.
- **It showed** so: `crest rank` stopped with "index out of range" in `isCommonAround`. A hub runs the same step. What a hub then does was not tried.
- **Cause:** Linking can move every report out of a bundle. That bundle loses its venues, but keeps its count of witnesses and its place in the lists by name. One reader of those lists took two witnesses to mean a venue.
- **Fix:** It passes over such a bundle. The only other reader, `homesFor`, already did. No result changes that was not a panic.
- **Test:** `learn.TestAnEmptiedBundleIsNoSceneOfItsName`. That seed now ranks to its end.
