# A restore without the witness lost a cloudlet's site

**Found by.** A model tester of the operator's tools.

**How it showed.** A cloudlet that was enrolled after the backup was enrolled again as documented. It had no site, so reports of "right here" made no
event.

**Cause.** The cloudlets' memo had no sites.

**Fix.** It has them.

**Test.** `hub.TestAMemoAloneKeepsACloudletsSite`.

**Cost.** About 9 bytes of the memo for each enrolment.

**Tried and failed.** Nothing.
