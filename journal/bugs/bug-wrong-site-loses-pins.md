# Wrong sites lose every pin

- **Found by** the reader's own tests.
- **It shows** so: if every cloudlet's site is over 300 km wrong, a report's pin is unused, unless it names a listed place beside it.
- **Cause:** To one report, a wrong site looks just like a sender abroad, or a phone with a wrong fix.
- **Fix:** Open. No rule that reads one report can tell the two apart, since both give it the same text, pin and site. It would take the hubs
  learning that the fleet's pins agree with each other and not with its sites, which was not built.
- **Meanwhile:** Each receipt warns, and the pins are saved. They count once any site is right: `feature.TestCorrectedSitesBringPinsBack`.
- **Test:** `feature.TestAWrongSiteLosesNoPin`, marked as a known bug.
- **Tried and failed:** Using a far pin when nothing else places the report and it speaks of no relative. That passes the marked test, but puts "fire",
  sent from abroad, abroad, which the tests of far pins forbid. It would trade a rare mistake of the operator's for a common one of senders.
- **Outcome:** Fixed at the hub. A pin that is out of reach now travels with its vote. The step uses such pins if most of all placed reports lie in one distant region, and several senders
  witness one scene there. Senders abroad are few or scattered, so they still place nothing. `events.TestWrongSitesLoseNoPins` and `TestSendersAbroadPutNoEventThere` replace the marked test.
