# Shut-out hubs dropped a drill's real victims

**Found by.** A model tester of the hubs, on real processes.

**How it showed.** In a drill, two hubs gave a real victim a boat, and got another's call from a cloudlet that was then lost. The third hub was recovered alone, and started the storm. The two returned, and logged that they could be turned off. The storm had one call without its boat, and lacked the other.

The tester then showed the same with no drill: a call was carried on, its first operation was purged, and the returning hubs' assignment of a boat was dropped unlisted.

**Cause.** What a parted ledger holds of an ended drill, or of a purged operation, was left out as a whole. That rule is older than the one by which a victim can say that it is no drill, and it overlooked carried calls.

**Fix.** The choice is made for each message, as at a switch. A message counts if the running operation holds it, or if either ledger of a drill knows it or its sender to be real. A decision comes back as far as it is about such messages.

**A second tester** showed two more ways. A call that the shut-out hubs had reopened was in no row after a switch, since the others had left it behind as closed. And their boat was dropped after a purge, if its call came only later. So now any real message that their decisions have left open comes back with them.

**Test.** `ledger.TestADrillsRealVictimsComeBackFromAPartedLedger` and `ledger.TestWhatAPartedLedgerLeftOpenOutlastsItsOperation`, which failed before. The neighbouring property test now notes that its cloudlet has followed each operation. Without that, its actors' pleas are rightly real.

**Cost.** The running journal, and both ledgers' journals of that drill, are read once more.

**Left.** A call that only the shut-out hubs hold, and have not decided on, of a real operation that the others have purged, comes back only from its cloudlet.
