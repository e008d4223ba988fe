# "Upstairs" parted a caller from her team

**Found by.** A model tester who was trying to break the newest fixes.

**How it showed.** After "We are trapped at 12 Oak Street", the same phone's "Still trapped at 12 Oak Street upstairs" had a second row, in a scene that nobody had.

**Cause.** Any word after an address that is not an everyday one parts two houses, and the parts of a house were not among those.

**Fix.** They are now, as a flat is.

**Tests.** `alarm.TestACallerWhoAddsWhereInTheHouseKeepsHerRow`.

**Cost.** This is a list, and so mends only the commonest words. An unlisted town without a comma still gives a second row, since nothing tells it from a road's spur.
