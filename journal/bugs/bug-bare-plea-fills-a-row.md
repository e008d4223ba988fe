# A second household's "please call us" from a shared form fills the first one's row

- **Found by** a model tester of the calls.
- **It showed** so: "We are at 90 Oak Street please call us" gave its address and phone to a call without a place from the same browser.
- **Cause:** A plea that tells of no trouble is taken for an addition to its device's call. It mostly is one.
- **Fix:** From the form, such a plea is a call. It joins a row only by that row's address or contact.
- **Tests:** `alarm.TestASecondHouseholdsBarePleaFromTheFormHasItsOwnRow`.
- **Cost:** A caller who adds an address in those words has two rows, which `same_sender` links.
