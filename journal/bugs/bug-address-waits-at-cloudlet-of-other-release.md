# A caller's address waited at a cloudlet of another release

- **Found by** a model tester, with `upkeep/address_waits_at_cloudlet_of_other_release`.
- **It showed** so: The device had called at another cloudlet. Its address left only once this one had upgraded.
- **Cause:** Plain calls carried neither a cloudlet's writers nor the hub's news of callers.
- **Fix:** They carry both, if the hub's question offers it and the cloudlet takes that up.
- **Test:** `hubs.TestACallersAddressLeavesACloudletOfAnotherRelease`.
- **Cost:** Some bytes of JSON until the cloudlet has upgraded. One that runs 2a105fa still holds such an address until then.
