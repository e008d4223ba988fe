# A call that was corrected to an address kept the position that its sender took back

**Found by.** A model tester of the clients.

**How it showed.** A call with a wrong landmark, "Here" or mistyped degrees was corrected to a street address. The row showed the address at the old
position.

**Cause.** A row's position moved only if the correction had one.

**Fix.** A position that the sender chose goes with the message that is replaced. A device's own pin stays.

**Test.** `alarm.TestACorrectionTakesBackThePositionThatItsSenderHadGiven`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
