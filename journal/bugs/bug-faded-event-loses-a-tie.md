# A faded event lost a tie that it should have won

- **Found by** the torture, seed 47004, as `exact`: a district left out an event that tied with its last row, and was older.
- **Cause:** A tie goes to the older event. But unmatched reports were looked at again only if they beat the last row, as a new event must. Late reports of a faded event need only tie.
  The run's record was gone, so this cause comes from a test that gives the same outcome.
- **Fix:** A group that ties is learnt from, or listed as unresolved, if it is at the scene of an older faded event or uses one of its names. Other ties are not listed.
- **Test:** `events.TestAFadedEventThatTiesWithTheLastRowIsRankedOrUnresolved`, which failed first.
- **Cost:** A pass over the faded events for each group that ties.
