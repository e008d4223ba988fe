# Reports of a boot that never heard a hub counted after a `resolve`

**Found by.** A model tester of the core.

**How it showed.** A cut-off cloudlet saved 8 reports, the event was resolved, and the cloudlet rebooted again before it was linked. The 8 brought the event back.

**Cause.** Such a boot has only its uptime, and the log kept no note of how long it lasted. So its reports were dated at the start of the boot that heard a hub.

**Fix.** While reports wait for a stamp, the log notes the uptime every 5 s. The uptime that has passed since a report, over all boots, tells when it was saved at the latest, and a ruling's cut goes by that.
The epochs in between still cannot be placed, so the report's age counts as before.

**Test.** `store.TestARulingsCutCoversTheReportsOfABootThatHeardNoHub` and `TestAStampIsLateOnlyByTheTimeThatTheMachineWasOff`.

**Cost.** A write every 5 s at a cloudlet that holds reports, or has some and has heard no hub since it booted.

**What no fix can remove** (`TestARulingsCutCoversTheReportsOfAMachineThatWasThenOff`). The bound is late by the time for which no cloudlet ran on the machine. Let it be off for an hour, with a ruling in the middle, and run one short boot either before or after that.
The disk is the same in both histories. In the second the people wrote after the ruling, and closing them would hide a new need. In doubt a vote stands, and a second `resolve` closes them.

**Tried and failed.** The wall clock, on paper. A machine without a battery resumes at the time of its last shutdown, so it would date new reports before the ruling.

**Later: the battery clock.** The two histories differ on a machine whose hardware clock ran while it was off. That clock is read from
`/sys/class/rtc`, never through the system's time, which a machine without a battery takes from a file. It need not be right, only steady.
It dates an unheard boot if all of these hold, and otherwise the bound above stays:

- It stands to the hub's time after that boot as it did before, within 2 s and 100 parts in a million.
- Its reading in that boot is not from before the last contact, as that of a clock that was reset is.
- The kernel was not synchronized at any save in between, nor when the boot that hears the hub opened the log. Otherwise a clock that stood still, and was then put right, would pass.

A sound clock dates a report at most 6 s and 0.03% of the outage late. Our first version asked about a time service only in the last boot.
The property test (`clock.TestABatteryClockDatesNoReportTooEarlyAndASoundOneDatesItClosely`) broke that in its 232nd history. It now passes 200,000.
A clock that loses some time, and is moved forward by the same amount where crest cannot see it, still dates reports too early.
No machine with such a clock was at hand, so only simulated ones were tried. The cloudlet's systemd unit now allows `adjtimex`, without the capability to set the time.

Without a battery, as on a Raspberry Pi 4, the proof above stands. A phone's claimed time would tell the histories apart, but any sender could then close other people's reports.

**A third look, on paper.** Each of these fails on the unsafe side, or adds nothing.

| Idea | Why not |
|---|---|
| Extend the cut only over a run of reports that each claim a time before the ruling, so that no sender closes another's | A phone without a network can be hours behind, and its new plea would be closed. The form sends no time |
| Close an undated report if its reporter is among those whom the ruling closed | Those are repeaters already. The fault lies with reporters whom no hub has heard of |
| Ask the mirror or a neighbour when it last saw that boot | One that knew the hub's time then would need a link that the cloudlet could not use, and a site's machines lose power together |
| The file system's times, or the journal's | They come from the same wall clock, which resumed at its last shutdown |
