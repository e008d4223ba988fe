# A caller's own address misses their row

**Found by** a model tester, with `asked_for_address_misses_row`.

**Steps.** Send "We are trapped, help", and then from the same phone "We are at my mom's house at 100 Magnolia Street". "My family is at" and "are you coming to" do the same.

**How it showed.** The plea's row had no place, and the address opened a second row. After "We are at", the address fills the row.

**Cause,** from reading the code. The new `leadsFromOther` takes any relative before the address for its subject. The new `leadsToDestination` does not know "coming" or "go" as a summons.

**Fix.** A sender who says "we are at" is there, "my family" takes in the sender, and only the sender travels to a destination.

**Test:** `alarm.TestACallerWhoIsAtARelativesHouseFillsTheirOwnRow`.
