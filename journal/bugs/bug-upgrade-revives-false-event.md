# An upgrade from e62e221 gives an event at a house a new ID

- **Found by** a model tester, with `upkeep/upgrade_revives_false_event`.
- **It showed** so: 17 reports of "People trapped at 44 Oak Avenue", without pins, were ranked again although marked false.
- **Cause:** That release called the event "People trapped at Oak Avenue". Today's reader keeps the number, and matches the reports to no event that goes only by the street.
- **Fix:** The first step after such an upgrade gives the event the houses of the sampled reports that rankings had counted on its street. A house that is first reported after the upgrade's first Learn is an event of its own.
- **Not chosen:** To give the event every house of its street, which would hide other households under the old ruling.
- **Test:** `deploy.TestDeployments/an_event_at_a_house_from_e62e221`.
- **Cost:** None after that step.
