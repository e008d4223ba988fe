# A caller's address never arrived after a crash, a cut or a restore

- **Found by** model testers of the operator's tools and the calls.
- **It showed** so: Of five later messages three arrived, and never the last, with the address.
- **Cause:** A caller had eight follow-ups. The count outlived a link, and each new link read the same reports and spent it again.
- **Fix:** There is no count. All that a caller writes for three hours is sent, and what a cloudlet knows of callers does not change when it reads a report again. A report that cannot be judged for a read error holds the cursor and is tried again.
- **Tests:** `alarm.TestNoWordIsLostMixedOrClosedUnseen`, `TestAReadErrorLosesNoLaterWord`.
- **Cost:** Follow-ups in `BenchmarkDaily`'s sixth epoch rose from 2,027 to 3,891. A restarted cloudlet reads three hours of its log once.
