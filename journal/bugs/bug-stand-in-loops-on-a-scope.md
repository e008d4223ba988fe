# A stand-in looped for ever on a closing's scope

- **Found by** `sim.TestRoundsEqualStepWhileCensusesGainCarriedReports`, seed 14, which never ended at 75b2b362.
- **Cause.** A stand-in got a scope from the hub for all its tasks at once, and the first task that had its census dropped it. A later task still needed it, for reports that had been carried in, so it asked again, at once and for ever. A cloudlet [had had the same bug](../census-of-carried-reports.md#wrong-guesses), and its questions keep their own scopes. A stand-in's questions bring none.
- **Fix.** Each waiting task and note keeps the scope that the hub finds. That seed now ends in 5 s.
