# A mirrored cloudlet was `data-lost` after a disk swap that lost nothing

**Found by.** A test that failed once, with no log kept.

**How it showed.** It showed again, at will, with the mirror paused for some seconds before the swap.

**Cause.** A mirror vouches only for a cloudlet that it heard in the last 2 s. One that stalls, as on a loaded machine, could not rule out reports that it never got. That is a sufficient cause; the first failure cannot be traced.

**Fix.** The witness outside the folder knows how far the log had come, so the mirror need not vouch.

**Test.** `test.TestADiskSwappedWhileTheMirrorStallsIsRestoredUnaided`.

**Cost.** Nothing more. If the witness is lost too, the doubt stands.

**Tried and failed.** Nothing.
