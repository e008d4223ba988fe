# A retried all-clear overtook a plea

A model tester found it with `pleas/sms_retry_shows_caller_safe`. After a restart of the cloudlet, a caller whose last words were a plea showed as safe.

**Cause.** Texts had no time, and a gateway retries each on its own timer. Besides, an all-clear's time was compared only with the first plea's.

**Fix.** A text takes Kannel's time. Without one, all texts of the two minutes after a restart or a failed save get the same time. An all-clear must be later than every plea. Still open: without a gateway's time, a retry after a fault that the cloudlet never saw looks new.

**Test.** `TestATextedAllClearMustBeLaterThanEveryPlea`.

**Cost.** A true all-clear in those two minutes may only show in the row.
