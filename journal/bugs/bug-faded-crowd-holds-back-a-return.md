# A crowd that had long faded kept an event marked false

**Found by** the torture, with seed 7 at 12cae5ee. A ranking left out an event with 255 new reporters. At most 226 reports were in the window at its `mark-false`.

**Cause.** The number to outnumber was at least the event's reporters when it was last ranked, and a partial ranking never lowered that.
Every ranking was partial, so it was 269, from seven epochs before the ruling. An event that had dropped out of the top k kept its old number too, even in complete rankings.

**Fix.** If no missing cloudlet has heard of the event, only the cloudlets' own counts of the closed reporters are used. Otherwise the last ranked number still stands in, but only for a window after its epoch.

**A first attempt** only let the number fade. The test then showed that a number from within the window can hold a crowd that has since left it.

**Not covered.** While a cloudlet that has heard of the event is missing, the stand-in can be too high in that way. The revision that counts the cloudlet is right.

**Test.** `rulings.TestNobodyMustOutnumberACrowdThatFadedBeforeTheMarkFalse`.

**Cost.** The state holds an epoch for each live event that was once ranked and is no longer.
