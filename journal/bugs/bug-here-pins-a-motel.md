# With "Here", the Courtyard Motel was pinned at the station

- **Found by** a model tester, with `here_pins_a_motel`. It came with [the fix for rooms](bug-a-room-or-a-count-moves-a-call.md).
- **It showed** also for "Sanctuary Apartments" and "Atrium Hotel". The call was drawn at the station to 50 m, without `at_cloudlet`.
- **Cause:** A room's word was no name anywhere, whatever stood beside it.
- **Fix:** It is none only if the box has nothing else but a number. Words that may name a place by themselves, such as "Courtyard", are off the list.
- **Cost:** "Main Lobby" yields again. Such a call still has the station's position, marked as only its sender's.
- **Later:** "Ninth Ward" and "Chapel Hill" were pinned at the station without that list too, [until the rule was turned round](bug-here-beats-a-name.md).
- **Test:** `feature.TestTheTickForHereOverridesNoTypedAddress`.
