# Two houses with like addresses were one scene

- **Found by** a model tester, in a browser.
- **It showed** so: 19 and 19 1/2 Willow Lane, 24-A and 24-B, a road and its spur, or 410 Poplar and 410 North Poplar were one card, whose title dropped the difference. "Close all" or "Rescued" closed both.
- **Cause:** Scenes went by the reader's names for an address, which leave out whatever it does not know. A direction counted only if both gave one.
- **Fix:** Package `step/address` finds the address in what was typed, and takes all that stands in it or next to it, unless that is an everyday word of the lexicon, a count, a phone number or a flat. Two rows share a scene only if that rest and the direction are the same, and are otherwise nearby. A row's `place` has the rest. One device's calls are parted by the same rest.
  A list of suffixes would have been shorter, and would have missed the next one. I first gave calls a field for the form's place box, and then found that their text ends with it already.
- **Tests:** `alarm.TestWhateverIsTypedInAnAddressKeepsItApartAndStaysInItsName`, with coined words, `TestWhichAddressesShareAScene` and `TestOneDevicesCallsForLikeAddressesHaveTwoRows`.
- **Cost:** "12 Elm Street grandma cannot walk" is now only nearby to 12 Elm Street. In three new generated regions of 300 cloudlets, the repeats of a house's number that stay apart rose from 22%, 31% and 28% to 26%, 36% and 34%, against 21001be6. Those that stay apart without a warning stayed at about 6% of all repeats. Showing a message takes 7 µs more, and 38 µs at the longest text.
  The reader finds no house in "12/B" or "12-4", so those are apart and titled as typed, but not listed as nearby.
