# Reports of a boot that never heard a hub counted after a `resolve`

**Found by.** The model tester `core`.

**How it showed.** A cut-off cloudlet saved 8 reports, the event was resolved, and the cloudlet rebooted again before it was linked. The 8 brought the event back.

**Cause.** Such a boot has only its uptime, and the log kept no note of how long it lasted. So its reports were dated at the start of the boot that heard a hub.

**Fix.** While reports wait for a stamp, the log notes the uptime every 5 s. The uptime that has passed since a report, over all boots, tells when it was saved at the latest, and a ruling's cut goes by that.
The epochs in between still cannot be placed, so the report's age counts as before.

**Test.** `store.TestARulingsCutCoversTheReportsOfABootThatHeardNoHub` and `TestAStampIsLateOnlyByTheTimeThatTheMachineWasOff`.

**Cost.** A write every 5 s at a cloudlet that holds reports, or has some and has heard no hub since it booted.

**What no fix can remove** (`TestARulingsCutCoversTheReportsOfAMachineThatWasThenOff`). The bound is late by the time for which no cloudlet ran on the machine. Let it be off for an hour, with a ruling in the middle, and run one short boot either before or after that.
The disk is the same in both histories. In the second the people wrote after the ruling, and closing them would hide a new need. In doubt a vote stands, and a second `resolve` closes them.

**Tried and failed.** The wall clock, on paper. A machine without a battery resumes at the time of its last shutdown, so it would date new reports before the ruling.
