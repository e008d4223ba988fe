# The staff's page dated events to 1970

**Found by** a model tester, with `staff_page_dates_events_1970`.

**Steps.** Report a fire, and wait until the hub ranks it. Read `/v1/local/rankings/latest` at its cloudlet, or open the event under `/local/`.

**How it showed.** The event was first seen on 1 January 1970. The hub gave the right time.

**Cause,** from reading the code. `View.Catalog` gives its events no `Founded`, and `FirstSeen` is the end of that epoch.

**Fix.** `first_seen` is left out where it is not known. Sending it would cost every link bytes for each event.

**Test.** `outage.TestTheStaffsPageInventsNoFirstSighting`.
