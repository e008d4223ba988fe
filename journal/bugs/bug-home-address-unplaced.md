# A harmless phrase takes a plea off its home

**Found by** a model tester, with `home_address_unplaced`.

**Steps.** Load a street file. Send "I live at 100 Magnolia Street and I am trapped in my apartment". "Two of my kids", "out of her oxygen" and "at the moment" do the same.

**How it showed.** The call had no position. Without the phrase, it is on its house.

**Cause,** from reading the code. The new `mayBeAwayFromHome` takes any unlisted word after "at", "in my" or "of my" for another place.

**Test:** `streets.TestAPleaFromHomeIsDrawnDespiteWordsThatNameNoOtherPlace`.

**Fix.** The [rule](bug-home-address-beats-scene.md) was narrowed. It costs nothing.
