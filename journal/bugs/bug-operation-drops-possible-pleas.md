# Starting an operation dropped possible pleas, in three ways

- **Found by** a model tester, who read the switch while tracing a listed issue. Only the first way was known.
- **It showed** so: Of 90 people who wrote "I feel dizzy" at one cloudlet, the next operation listed only those whose texts the hubs had held. Before a drill it listed none.
- **Causes:**
  1. The hubs carried only whole messages. A stub stayed behind, and its text fell below the cloudlet's floor.
  2. A cloudlet keeps what a ranking has counted and the hubs may lack, if it is a plea. It asked the sorter for a full disk, which knows no possible pleas. Those wait up to 15 s for a packet, so a ranking often counts them first.
  3. Nothing at all was carried into a drill, since no call may be open then. Possible pleas are no calls.
- **Fix:** The next journal begins with the open stubs, and each cloudlet's handover names their origins, at two or three bytes each. The sorter picks possible pleas at a switch. All of them go through a drill, where they are marked as real.
- **Tried first:** Refusing a drill while a possible plea is open (627639d4, undone by 1c343c24). In `whole --operations`, seed 10 then never began its drill: chatter makes a possible plea now and then, and nobody closes those. An agency would meet the same.
- **Tests:** `outage.TestPossiblePleasOutlastARealOperation`, `TestOnlyRealPossiblePleasOutlastADrill`; `cloudlet.TestWhatTheHubsMayLackOutlastsItsOperation`.
- **Cost:** A possible plea that nobody closes goes on for ever, and a purge leaves it. A full disk still keeps no room for possible pleas, which could crowd out calls.
