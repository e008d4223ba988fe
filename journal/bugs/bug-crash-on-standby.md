# A crash or a restart on the standby silenced the links again

**Found by.** A model tester of the operator's tools.

**How it showed.** A lone hub that had lost its witness was killed once more within the epoch. The next call took 83 s.

**Cause.** Two. The crash forfeited a lease of 64 KiB, which [the standby](bug-lost-witness-silences-links.md) earns back at 800 bytes a second.
And the loss is recorded as an account, which each start charged with a lease like any other. So every restart or takeover within the window began the earning anew, with all that was spent still counted.

**Fix.** On the standby a lease is what 4 s earn. A takeover's lease is that small whenever the log names a loss, which every later leader reads alike. The loss's own account forfeits nothing.

**Test.** `budget.TestALoneHubThatCrashesOnItsStandbySpeaksWithinSeconds`, `TestLeadersThatCrashOnTheStandbySpeakWithinSeconds`, `TestALossEndsOnTimeThroughRestartsAndTakeovers`, `TestNoWindowExceedsTheLimitThroughCrashesOnTheStandby`.

**Cost.** A busy link's lease is written about once a second while it is on the standby.

**Tried and failed.** Capping the forfeit at what has been earned, on paper: after a reboot the time since the loss is only known from below, so the cap could be less than what was sent.
