# An audit gave up on a cloudlet that its mirror was about to restore

**Found by.** A torture run, with seed 94014.

**Cause.** An emptied cloudlet keeps a link for calls while it waits for its mirror. Asked for reports over that link, it said that its log did not reach them, which an audit takes as final.

**Fix.** Until its log is settled it gives a refusal of its own, and the hub tells the audit to ask again.

**Test.** `excerpt.TestALogThatIsShortIsAskedAgainOnlyWhileItsMirrorMayRestoreIt`.
