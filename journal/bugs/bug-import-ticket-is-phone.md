# A ticket number was taken for the phone

- **Found by** a model tester of imports.
- **It showed** so: One caller with three tickets was three reporters and three calls.
- **Cause:** Year-month-serial matched the pattern of a grouped phone number, and the phone under Contact was not seen.
- **Fix:** A number that starts with a year is an id, and so is one beside a contact that holds a phone.
- **Tests:** `importer.TestATicketsNumberIsNoPhone`.
- **Cost:** None known.
