# Seeing, changing and auditing cloudlets from the hubs

## The problem

A link's rate and a truck's position were part of a cloudlet's enrolment, so changing either took a new key and a visit. The hubs knew a cloudlet's troubles, but not its version, disk or errors.
Checking a ranking against its reports needed every node stopped, and every disk copied.

## Health

A cloudlet's version, free disk, mirror and count of errors ride on the message that already carried its troubles. Figures that drift are refreshed every 12 epochs, so an idle link stays idle.
The texts of errors travel only when someone asks for that cloudlet. None of this is in the ledger: it would be a write for each cloudlet each hour, for a value that a new leader hears again when the cloudlet calls.

## Settings

An amendment is a ledger entry, which the leader repeats to the cloudlet until it has followed.

- **A lowered budget is not free at once.** A cloudlet that has not heard still spends the old one. If another cloudlet of the same terminal were given the difference, the terminal would be overrun.
  So the higher figure counts until the cloudlet has confirmed. `ledger.TestAMeshStaysWithinItsTerminalWhoeverHasHeard` draws such orders.
- **A new rate restarts the cloudlet inside its process,** between two cuts, with its HTTP port kept open. The rate is read by the pacer, the budget and every lane, and changing each while it runs would be a second way to set them up.
- **The rules move a cloudlet only after it has moved itself.** A report without a position counts at its cloudlet's site. If the hubs moved first, they and the cloudlet would place the same report differently.
  Each report keeps the site of its first save, so a move never drags earlier reports along.
- **A truck must not cause new rules each minute,** since each costs every link bytes. The cloudlet follows its GPS at once. The rules follow moves of over 1 km, four at once and then one in 12 epochs.

## The audit

| Way | Cost | Verdict |
|---|---|---|
| Run `crest verify` on fetched logs | Every report since the start, since each catalog follows from the last | Impossible within the budgets |
| Have each cloudlet count again | Almost nothing | It would check a cloudlet's sums with the same cloudlet's sums |
| Fetch one window's reports, and count them at the auditor under that step's catalog | One window, in a sixth of each budget | Chosen |

So an audit checks the scores, order and totals, and each log against the hash in the ledger. It trusts which reports are one event, and which closed events came back.
`hubs.TestAnAuditCountsARankingAgainWhileTheClusterRuns` puts a proxy that changes one count in front of a hub, and the audit fails.

**Wrong guess: an audit could wait until a link is less than half full.** In a torture, photos kept the 64 kbps links fuller than that for good, and no audit ended.
It now goes on there at a quarter of its pace, and waits only for calls. It also kept asking a hub that had been removed, and now turns to another.
That torture gave each try 30 s, which a sixth of a 12 KB budget cannot meet for 379 reports. It now runs one audit, which must outlast the other faults.
