# A report yielded to a version on a folder that was gone

**Found by** a model tester, with `retry_after_failed_mount_withdraws_report`. A correction was resent during a failed mount. After the way back, no version counted.

**Cause.** The hub kept the other folder's claim across links, and had the confirmed correction yield to it. The import then dropped that winner as a repeat.

**Fix.** A claim lasts until its cloudlet's next link, on which the cloudlet posts its open claims anyway. The resending of old verdicts is gone.

**Test.** `TestNoVersionYieldsToOneOnAFolderThatIsGone`.

**Cost.** A verdict that is lost with a link waits until its claim is posted again.
