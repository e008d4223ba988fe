# A closing spared the top event, but closed its incident

**Found by.** A model tester, with `spared_event_has_closed_incident`.

**How it showed.** A commander marked a small row false, unaware that it had just merged into an assigned fire. The ranking parted the two and kept the fire, whose incident was closed.

**Cause.** Incidents took every announcement before a closing as seen by its author, while the ranking went by `last_change`.

**Fix.** Incidents go by `last_change` too.

**Test.** `incident.TestAClosingSparesAMergeThatItsAuthorHadNotSeen`.

**Cost.** None.
