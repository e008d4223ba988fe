# A wrong wall clock at boot moved the fleet for good

- **Found by** model testers of the hubs and the core.
- **It showed** so: A lone hub that booted a day ahead, or two of five, gave complete and empty rankings. A restore without a witness set the clock back.
- **Cause:** The clock took the median of the hubs that it had heard, and nothing told a wrong clock from an outage.
- **Fix:** It takes the latest time that a majority of all hubs have reached. After a boot, the leader first takes links without giving the time, and the
  cloudlets tell it theirs. One that agrees confirms the wall clocks. Otherwise the fleet goes on with the cloudlets' time; going ahead of the wall clocks takes
  most of the fleet.
- **Tests:** `hub.TestTwoWrongClocksOfFiveDragNobodyInAnyOrderOfStarting`, `TestCloudletsSetTheClockAheadOnlyAsAMajority`; `TestHubs`, "... boots a day ahead
  ...".
- **Cost:** One more handshake after a boot, and up to a minute without calls or rankings if most cloudlets are silent and none confirms. If the cloudlets have
  booted too, no clock is left that knows better.
- **Tried or rejected:** At first only a hub with a history doubted its wall clock. One without then set the others ahead, which the new test showed in one run
  of ten.
