# Earlier reporters who withdrew elsewhere hid new ones

**Found by** a model tester, with `withdrawers_cancel_new_reporters`. A resolved fire stayed out, though ten new people had corrected their reports to it.

**Cause.** [An earlier fix](bug-correction-elsewhere-lifts-closing.md) set any earlier reporter who had departed against any visitor.

**Fix.** Both sums carry a set of 6-bit hashes of their devices. A visitor whose hash no departed reporter has is new.

**Test.** `rulings.TestThoseWhoWithdrawElsewhereCancelNoNewReporters`.

**Limit.** A lone new visitor still passes for one of d departed reporters about d times in 64.

**Cost.** Up to 32 bytes for a closed event with visitors, and 16 bytes of memory in each sum.
