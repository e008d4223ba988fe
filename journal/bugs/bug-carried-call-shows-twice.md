# A call that was carried to another cloudlet came again from its own

- **Found by** a model tester of the operator's tools.
- **It showed** so: A cut-off cloudlet's export was imported at another, and its calls were closed. When it was enrolled again they opened, and some got a second row.
- **Cause:** The hub looked for a call's other copy only when the imported one came second.
- **Fix:** It looks whichever comes first. Also, a withdrawal that names a held call marks it, although a carried one never gets its seq.
- **Tests:** `alarm.TestACarriedCallShowsOnceWhicheverComesFirst`.
- **Cost:** One more look in the index for each message.
