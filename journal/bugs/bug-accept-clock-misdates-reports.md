# Reports after `crest accept-clock` counted for past epochs

- **Found by** a model tester of the operator's tools.
- **It showed** so: They were in no live ranking.
- **Cause:** Cloudlets read the hub's clock only every few minutes.
- **Fix:** A step of the clock ends the links, and a new link begins with a reading. The command returns 3 s later.
- **Tests:** `hub.TestOnlyAStepOfTheClockEndsTheLinks`.
- **Cost:** One handshake for each cloudlet. One that is cut off keeps the old time until it is back.
