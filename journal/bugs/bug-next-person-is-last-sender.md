# The next person at a shared device was the last sender

- **Found by** a model tester of the clients, in Chromium.
- **Showed as:** after "Report for a different person", the start page still had the first person's name. A stranger's all-clear unranked her event.
- **Cause:** that link returned before it set a new cookie. The same mistake was in two more places: a browser without cookies kept the name made from its address, and an old "Send another report" link kept its sender.
- **Fix:** every link that hands a device on sets a new cookie. Without cookies the cloudlet notes a successor for the device. The link also names the sender who has finished, whose links then give a new one.
- **Tests:** `intake.TestAfterADeviceIsHandedOnItsStartPageHasAnotherSender`, `TestALinkToSendAnotherReportEndsWithItsSendersTurn`.
- **Cost:** a volunteer who reports for someone else, and then for herself again, is a new reporter. The successors are in memory, so a restart gives a browser without cookies its first name again.
