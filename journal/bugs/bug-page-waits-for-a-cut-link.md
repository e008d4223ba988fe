# A page of reports waited 8 s for a cut link

**Found by** `TestAPageSaysSoonThatAnEventsOnlyCloudletIsCut`, once.

**Likely cause,** from reading. The hub looked once whether it had heard the cloudlet since the question. A packet that was under way at the cut passed for a sign of life.

**Fix.** It keeps looking, and gives up once the link has been silent for as long while it owes an acknowledgement.

**Checked later.** Six runs on a loaded machine all took 2.20 s, so none met that packet, and they say nothing of the fix.
`hub.TestAPageGivesUpOnlyOnALinkThatOwesAnAnswer` now forces it in virtual time: the page gives up after 2.75 s, where the old code waited for the link's end.
Reading found no other way to the 8 s, but for a round trip of over 1.6 s, which a stalled machine could measure.
