# A carried event took its carrier's district

- **It showed** so: eight reports of a fire, with no position, are carried to a cloudlet in the next district, and the event moves there.
- **Cause:** An event without a position belongs where its witnesses stand, and a witness was the cloudlet that counts the reports.
- **Fix:** A witness is now that cloudlet together with the site at which the reports were taken, if that is another. The site gives the district, and the cloudlet says whether the witness is missing. So a cloudlet that is moved leaves such events in their district too.
- **Not chosen:** Naming the first cloudlet as the witness. It is missing for as long as its reports are carried, so the event would learn nothing from them.
- **Test:** `events.TestCarriedReportsWithNoPositionKeepTheirDistrict`.
