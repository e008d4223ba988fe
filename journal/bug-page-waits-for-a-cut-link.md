# A page of reports waited 8 s for a cut link

**Found by** `TestAPageSaysSoonThatAnEventsOnlyCloudletIsCut`, once.

**Likely cause,** from reading. The hub looked once whether it had heard the cloudlet since the question. A packet that was under way at the cut passed for a sign of life.

**Fix.** It keeps looking, and gives up once the link has been silent for as long while it owes an acknowledgement. No test forces that packet.
