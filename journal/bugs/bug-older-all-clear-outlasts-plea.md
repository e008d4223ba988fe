# An older "we are safe" outlasted a plea

- **Found by** a model tester of the core, and across cloudlets by one of the clients.
- **It showed** so: After one batch, two reboots or a wait for the mirror, a trapped caller's newest word was their earlier all-clear, which could mark the row. Good news of a son at one cloudlet marked the call for a mother at another.
- **Cause:** Equal stamps were ordered by arrival, in which a plea goes first. A held call kept the time of its arrival. A cloudlet judges an all-clear by the pleas that it has, and the hub marked the whole row.
- **Fix:** Messages are ordered by time and then seq. Held ones travel in their order, and take the log's time once they have one. An all-clear marks no row that has words from another cloudlet, and a call that gets its own row takes the mark off those that it may be about.
- **Tests:** `alarm.TestAnOlderAllClearNeverOutlastsAPlea`.
- **Cost:** A phone that has roamed gets no mark.
- **See also** [bug-rebooted-word-passes-for-newest.md](bug-rebooted-word-passes-for-newest.md).
