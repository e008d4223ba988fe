# A drill's purge deleted a plea whose "this is not a drill" was still on its way

- **Found by** a model, which left a marked test for it.
- **It showed so:** Ana pleaded at p1 in a drill, and said that it was no drill at p2, which was cut off. The drill ended and was purged. Only those words got a row.
- **Cause:** The purge waited only for the denials that the hubs had.
- **Fix:** It refuses while a cloudlet in service has yet to leave the drill. A cloudlet also names the denials that it had at the switch, and the purge refuses until the hubs' cursor has passed them. One that is gone for good is retired.
- **Rejected on paper:** Refusing while any cloudlet is away. That breaks the promise that an away node purges on its return, and a denial can still be written a minute after any purge.
- **Cost:** A drill's records stay for as long as a cloudlet is away that has not followed. A refusal takes 4 s, in which a sound link can catch up.
- **Tests:** `outage.TestAPleaOutlastsADrillsPurgeWhileItsDenialWaitsElsewhere`, `outage.TestADrillIsPurgedOnceACloudletThatIsGoneHasBeenRetired` and `store.TestACloudletNamesTheDenialsThatAPurgeMustWaitFor`.
