# People who tell of a fire from home get a row each

This bug is open.

- **Found by** a model, while it fixed [the like for a nursing home](bug-tellers-scatter-an-event.md).
- **It shows** so: Fifteen witnesses and ten people at home pin "The Waffle House in Belle Rive is on fire". The fire has its row of 15, and each of the ten has another.
- **Cause:** The lexicon does not know that name for a building's. So the groups go by their town, which has room for many fires. "House on fire in Heron Trailer Park" is worded as a town too.
- **Tried and failed:** "Join lone pins that give a scene's own name beside its town" joined those ten. It also fused eleven fires "in Zabriski Knolls in Belle Rive", and was reverted.
  Both are an unknown name, a listed town and the same pins. A spare row is the lesser fault, since a fused fire gets no crew.
- **Tests**, in `test/events`: `TestAFireThatIsToldOfFromHomeIsOneRow` is marked. `TestLoneFiresInOneQuarterKeepTheirRows` holds the opposite case.
