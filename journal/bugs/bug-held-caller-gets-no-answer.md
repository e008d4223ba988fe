# A caller by SMS got no answer while the cloudlet held reports

- **Found by** a model tester, of whose find only the name `held_caller_gets_no_answer` was kept. This is what reading the code under that name turned up.
- **Cause:** The number was looked up in the log's index, which is closed while reports are held.
- **Fix:** The cloudlet then reads the held reports and the log.
- **Test:** `sms.TestACallerWhoseTextIsHeldGetsTheAnswer`.
- **Not changed:** A held receipt has no `code`, so a program must resend its report later to get one.
