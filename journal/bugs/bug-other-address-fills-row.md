# Another's address, or a destination, filled a texted call's row

- **Found by** a model tester, with `other_address_fills_row.py`.
- **It showed** so: After "Five of us are trapped", the text "my mom lives at 500 Heron Drive" drew the row on that house.
- **Cause:** Each text has its row's contact, so any place in it filled a sole row.
- **Fix:** A place fills nothing if it is a destination, or if a third person whom no plea mentions leads up to it. It heads a row that follows the call.
- **Test:** `alarm.TestAnothersAddressOrADestinationFillsNoSoleRow`, which also has wordings that must still fill the row. Two more were taken out, since the reader takes them for pleas.
- **A first rule** was too wide, as a tester showed with `asked_for_address_misses_row.py`. "We are at my mom's house at", "My family is at" and "Please go to" fill the row again.
- **Cost:** "We are trapped", then "my kids are at 12 Elm Street", makes two rows.
