# A stranger at the same device filled a call's row

- **Found by** a model tester.
- **It showed** so: After a call without a contact, a tablet's next user asked where to charge a phone, and the call got that number. Two calls with the tablet's pin shared a row.
- **Cause:** A later word filled a device's only row unless it contradicted it, and the device's pin counted as a sign of the household.
- **Fix:** It takes a correction, the row's address or contact, or a message that is nothing but a place or a contact, with which nobody begins a report. That fills nothing once a message from the form, or one with a hazard, place or contact of its own, has come between.
  A bare message that reads as a plea, such as "please call us", is a later word too if its sender has called. All else is in the call's history and heads a row whose `follows` names the call. A pin joins only a second plea of the same kind that brings no person, place or contact. Joining none gave a household that wrote "still trapped" a second row.
- **Tests:** `alarm.TestAStrangerFillsNoRowAndIsTiedToTheCall`, seeded; `TestABareAddressGoesOnFromTheLastMessage`.
- **Cost:** A caller who gives an address among other words has two rows.
- **Open:** [bug-bare-address-after-a-stranger.md](bug-bare-address-after-a-stranger.md).
