# Actors were taken for real victims

- **Found by** a model tester, on real processes. Both came with the fix that let a victim say that it is no drill.

| It showed so | Cause | Fix | Test |
|---|---|---|---|
| "EXERCISE ONLY, this is not a real emergency", "no es real" and "it's real bad" were marked real, and were open in the storm: 6 of 6 | The patterns ignored the words on either side of "real" | A "real" that is denied, supposed or means "very" is blanked first. Any other claim in the text still counts | `report.TestADeniedOrSupposedRealClaimsNothingAndHidesNoClaim` |
| One of 24 actors at a staged collapse reported a true emergency elsewhere, and the staged row went on to the storm | Any sender of any message made a row real | An onlooker's call among several counts only if it is real itself | `calls.TestOneRealCallerMakesNoStagedCrowdReal` |

- **Rejected:** Any negation earlier in the sentence. It would silence "no joke this is real". Also a list of the words that may follow "real": people in danger write no commas.
- **Wrong guess:** The first fix for crowds went by the row's count of crowd parts. It passed its test and failed on real processes, where the first callers come before the event exists.
- **Cost:** An idiom that is not listed is still believed, which is the safe side. So are all actors who share one `reporter` with a real caller. A model wrote the phrases, and no rate of error was measured.
