# Photos that the hub held vanished from complete rankings

- **Found by** a model tester of the calls. The fix of withdrawn photos had caused it.
- **It showed** so: After any new report at a cloudlet, its photos and texts were gone for a round trip, and for as long as its link was cut or past half its daily cap.
- **Cause:** Each item needed a word on the photo stream at every cut. The ranking's own round said nothing of withdrawals.
- **Fix:** An answer at the cut carries `ranking.Doubts`, which the step records: the last eight reports that their senders' later ones may have ended, and a seq that covers all others. Only those items wait.
- **Narrowed:** An all-clear puts in doubt only the reports whose trouble it ends, by the test that the count uses: `gallery.TestAPhotoStaysAfterItsSendersAllClearOfAnotherEvent`.
- **Rejected:** That seq alone. One stranger's correction would have hidden all of a cloudlet's photos.
- **Tried:** Two bytes for no doubts. With those, one ranking in `sim.TestFaultsThatComeTogetherLeaveTheHubNoEpochBehind` came after 10.3 s, past its 10 s, having waited for three dropouts in turn. An answer without doubts costs nothing more, but the rounds can still meet that case.
- **Tests:** `gallery.TestAPhotoStaysWhileItsCloudletCannotBeAsked`, `tally.TestAReportThatIsSparedStillCounts`.
- **Cost:** Up to about 30 bytes in an answer at the cut that has doubts, up to about 90 for a producer in a step, and one more pass over the window's heads.
- **Left:** An item in doubt that still counts waits for its cloudlet: `gallery.TestAPhotoStaysAfterManyWithdrawalsOfOtherReports`. Exact doubts need the scheme, which the answer at the cut comes before, and no bound on their bytes.
