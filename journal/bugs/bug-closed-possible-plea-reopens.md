# A closed possible plea was open again after a switch

- **Found by** a model tester, with `closed_possible_plea_reopens`.
- **It showed so:** "I feel dizzy at 16 Ash Street" was closed, and an operation began before any ranking had counted it. Its sender's next plea, for another house, opened it again.
- **Cause:** A cloudlet sends a caller's last five minutes ahead of each plea. The hubs kept a closed message closed only if it came as a copy.
- **Fix:** They do so for any message that is no call. The new call shows it as it would have without the switch.
- **Rejected on paper:** Not sending it. The new plea may need its address.
- **Left, on the safe side:** In a drill, such a message makes its sender real.
- **Tests:** `outage.TestAClosedPossiblePleaStaysClosedAfterASwitch` and `calls.TestAClosedWordThatItsCloudletSendsAgainOpensNothingAndClosesNothing`. The marked test had searched the whole answer for the address. That is rightly in the new call's history, so it now checks the open rows.
