# With "Here", a plea at Thibault School or in the Ninth Ward was pinned at the station

- **Found by** models, as what [the fix for addresses](bug-here-overrides-a-typed-address.md) had left.
- **It showed** for an unlisted school or church in the place box, for a name of everyday words, and for any building or town in the story. The call was drawn at the station to 50 m, with a link to navigate there.
- **Cause:** The tick held unless a word looked like a name, and no list has all that names are made of.
- **Fix:** The other way round. It holds only if each word of the box is one for a station or a part of it (`boxIsOfTheStation`). "Main" or a number may pick a room, and no school. With an empty box, it yields to a far listed place or an unlisted building [at which the story puts its trouble](bug-here-yields-to-a-hometown.md), unless the senders are trapped there themselves.
- **Test:** `feature.TestTheTickForHereOverridesNoTypedAddress`. It had wanted "Ibis Elementary School" at the station, and now wants the opposite, since nothing tells that from Thibault School.
- **Cost:** Someone who types the station's own unlisted name gets no pin. The call has the name, and says which station it came from. List the stations in the gazetteer to avoid that.
