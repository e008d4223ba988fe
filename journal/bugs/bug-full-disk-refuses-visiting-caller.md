# A cloudlet with a full disk can refuse the new address of someone who called at another cloudlet

- **Found by** a model tester, with `full_disk_refuses_visiting_caller`.
- **Steps:** Call at one cloudlet. Fill another's disk, and send there "We moved to 14 Oak Street, the street is flooded", with the same reporter and contact.
- **It showed** so: The reply was 507. 2a105fa saves the report, and a row shows it.
- **Cause,** from the code: `isPlea` no longer passes a report of an event for its contact, and `hasPleaded` knows only the cloudlet's own log.
- **Fix:** The sorter asks the alarm for the callers that a hub has told of. For those not yet told of, it also takes 16 reports that have a contact and an address.
- **Test:** `cloudlet.TestTheLastOfADiskTakesTheNewAddressOfACallerFromElsewhere`, and `TestTheLastOfADiskTakesFewAddressesOfStrangersAndAllOfKnownCallers`.
- **Cost:** Up to 16 ordinary reports use the reserve after each start. Past those, a cut-off cloudlet still refuses such a word of a caller that it has not heard of.
