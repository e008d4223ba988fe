# A cloudlet with a full disk can refuse the new address of someone who called at another cloudlet

- **Found by** a model tester, with `full_disk_refuses_visiting_caller`. It is open, and no fix was tried.
- **Steps:** Call at one cloudlet. Fill another's disk, and send there "We moved to 14 Oak Street, the street is flooded", with the same reporter and contact.
- **It showed** so: The reply was 507. 2a105fa saves the report, and a row shows it.
- **Cause,** from the code: `isPlea` no longer passes a report of an event for its contact, and `hasPleaded` knows only the cloudlet's own log.
- **Test:** `cloudlet.TestTheLastOfADiskTakesTheNewAddressOfACallerFromElsewhere`, marked `full-disk-refuses-visiting-caller`.
