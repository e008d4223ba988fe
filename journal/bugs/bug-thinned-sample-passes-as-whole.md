# A thinned sample passed as whole

- **Found by** the torture, with seed 94001.
- **It showed** so: A district listed a group as `unresolved` at 61, with no `unexamined`. Its true score was 62.
- **Cause:** A step worked out from a sample's weights whether the cloudlet had thinned it. Only a vote that is worth less than the stride gets a higher weight.
  This sample was thinned to a stride of 2, and drew no vote of value 1 in that district, so it looked whole.
- **Fix:** Each drawn vote carries its sample's floor. The floor travelled already, so it costs no bytes.
- **Test:** `tally.TestASampleThatLacksAVoteShowsItsFloor`.
- **Cost:** Such a district now says `unexamined`.
