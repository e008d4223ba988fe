# A hub outage reopened a closed incident

**Found by** a model tester, with `hub_outage_reopens_closed_incident`.

**Steps.** Use one hub, epochs of 3 s and a window of 3.

1. Have 20 people report one fire in every epoch. Close its incident.
2. Kill the hub for five epochs, start it, and wait for the missed epochs.

**How it showed.** Every epoch ranked the fire, but its incident was open again, with a `returned` step. Without the outage it stays closed.

**Cause,** from reading the code. The newest epoch is ranked first, and `incident.Sighting.And` takes the epochs that have no ranking yet for an absence.

**Fix, tests and cost** are in [the entry on closed incidents](bug-closed-incident-ignores-new-reports.md).
