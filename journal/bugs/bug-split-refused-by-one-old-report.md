# A split was refused because of one old report

- **Found by** seed 400194 of the simulator: `ruled`.
- **It showed** so: "The reports of E-1 give no positions that differ", of an event that by then had two crowds of pins.
- **Cause:** The hub judges a split at once by the latest ranking's reports. That ranking was five minutes old, and had counted one.
- **Fix:** It takes 12 reports to refuse a split. With fewer it is recorded, and the next step decides. The figure is the one at which a step trusts a split by name, and was not tuned.
- **Tests:** the end of `outage.TestASplitThatCannotDivideItsEventIsRefusedAtOnce`.
- **Cost:** A misspelt split of a small event fails only at the next ranking.
