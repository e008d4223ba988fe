# An answer on a closed call was lost at a switch

- **Found by** model testers, with `answer_to_closed_call_lost_at_switch` and `answer_to_closed_call_still_lost`.
- **It showed** when its cloudlet was cut off, or the gateway was down. Nobody was told.
- **Cause:** Answers went along only with open rows.
- **Fix:** The hubs carry each answer that its cloudlet does not hold, in a drill only a real caller's. The cloudlet keeps the report, settled, and does the same for an answer that it has yet to text. The first fix carried delivered answers too, and a tester showed with `purge_keeps_answered_call` that a purge then left their calls.
- **Cost:** A switch waits up to 3 s for such cloudlets. Those calls stay until the next operation is purged.
- **Test:** `outage.TestAnAnswerToAClosedCallOutlastsASwitchThatItsCloudletMisses`, `TestAPurgeOfARealOperationLeavesOnlyTheCarriedCalls`, `sms.TestAnAnswerThatTheGatewayHasNotTakenOutlastsASwitch`.
