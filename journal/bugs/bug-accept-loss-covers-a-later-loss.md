# One acceptance covered a later loss

**Found by** a model tester, with `accept_loss_covers_a_later_loss`. A cloudlet lost its folder again before any ranking had counted it. The next ranking was complete without 20 confirmed reports.

**Cause.** After `accept-loss`, the hub took whatever log called next.

**Fix.** A mark names the log that was last refused, and an acceptance covers only that. One that comes before any log was refused covers a log whose starts show no folder that the hubs never heard.

**Tried.** An earlier attempt broke `TestHeldUpReportsThatSurviveALossCountOnceItIsAccepted`, in which the acceptance comes first.

**Tests.** `rounds.TestAnAcceptanceCoversNoLaterLoss`, `TestACloudletCountsOnlyIfItsLastLossWasAccepted`.

**Cost.** One field in a mark. An operator who accepts before a ranking has listed the loss may have to accept again.
