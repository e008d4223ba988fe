# A resent correction undid a later one

**Found by** a model tester, with `late_retry_undoes_later_correction`. `b` was resent at another cloudlet after `c` had corrected it, and only `b` counted.

**Cause.** No claim showed that `b` was replaced, so the hubs took it for the newest.

**Fix.** A family's last claim lists the keys of the versions that are replaced at its cloudlet, the newest 32 at most.

**Test.** `TestAVersionThatIsSentAgainUndoesNoLaterOne`.

**Cost.** 16 bytes for each such version.
