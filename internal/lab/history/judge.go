package history

import (
	"fmt"
	"time"
)

// Promise names what a violation breaks.
type Promise string

// The promises about answers, which no fault excuses.
const (
	Saved    Promise = "saved"    // an acknowledged report survives, and counts once
	Replaced Promise = "replaced" // a correction reaches its report at another cloudlet
	Exact    Promise = "exact"    // a ranking is the top k for its producers and cuts
	Moment   Promise = "moment"   // a cut lies at its epoch's end, and never moves
	Partial  Promise = "partial"  // a ranking that lacks a cloudlet says so, in every format
	Counted  Promise = "counted"  // every saved report counts in some ranking, and a late event is announced
	Lost     Promise = "lost"     // a log that lost counted reports, or has a clone, is not counted
	IDs      Promise = "ids"      // IDs are stable and never reused, and changes are announced
	Fixed    Promise = "fixed"    // what is published is the same for every reader, for ever
	Ruled    Promise = "ruled"    // a confirmed ruling holds, once, from its own epoch and through any outage
	ShutOut  Promise = "shut-out" // a revoked key or token gets nothing, and a hidden photo is not served
	Pictured Promise = "pictured" // an event shows only the photos and texts of its own counted reports, and keeps its photos
	Called   Promise = "called"   // a life-safety call reaches every hub once, and a confirmed decision on it stays
	OnDemand Promise = "asked"    // a ranking on demand is the top k of its kind and area, under the same cuts and IDs
	Budget   Promise = "budget"   // no link carries more than its budget
	Alive    Promise = "alive"    // no node ends unasked
)

// The promises about time.
const (
	OnTime   Promise = "on-time"  // a faulty cloudlet does not hold a ranking up
	Rejoins  Promise = "rejoins"  // a healthy cloudlet is counted
	Revised  Promise = "revised"  // a straggler brings a revision
	Recovers Promise = "recovers" // after the faults, every epoch is out and the latest is complete
)

// Violation is a broken promise.
type Violation struct {
	Promise Promise
	Detail  string
}

// Verdict is what the judge found, and how much it looked at.
type Verdict struct {
	Violations []Violation

	// Acknowledged counts reports with a receipt, and Unanswered the attempts
	// whose outcome the sender could not know.
	Acknowledged, Attempts, Unanswered int
	// Of the Rankings, Recomputed were compared with the judge's own top k. The
	// others count a report whose sender never got a receipt.
	Rankings, Recomputed, Partial, Revisions, Late, Unresolved int
	// Districts counts the districts' rankings.
	Districts int
	// Ties counts rankings whose last event tied with one that was left out.
	Ties, Announcements int
	// Photos counts each hub's photos in each ranking, and Probes the requests for what was banned.
	Photos, Probes int
	// Texts counts the sample texts that were traced, Returns the closed events that
	// came back, and Belated the events that were announced as late.
	Texts, Returns, Belated int
	// Splits counts the rulings that parted an event, and Moved the reports whose change of event was recomputed.
	Splits, Moved int
	// Streamed counts the rankings that came by stream, and Originals the full-size photos that were served.
	Streamed, Originals int
	// Corrections counts those that were sent to another cloudlet, and Carried the rankings that took copies from a carrier.
	Corrections, Carried int
	// Calls counts the life-safety calls that every hub had to show, and LaterWords their senders' other reports, at each hub.
	Calls, LaterWords int
	// PossiblePleas counts those that had to have a row, at each hub, and Ticks the calls that had a deadline.
	PossiblePleas, Ticks int
	// Answers counts the rankings on demand that were recomputed, and Narrower those that lacked more cloudlets than their ranking.
	Answers, Narrower int
	// Provisional counts the rankings of nodes that worked by themselves, and Led the announcements of their IDs.
	Provisional, ProvisionalOfSeveral, ProvisionalRecounted, ProvisionalUnchecked, Led int
	// Quarrels counts, at each hub, the calls that ended with two conflicting decisions.
	Quarrels int
	// Rescues counts those that nobody else decided on.
	Rescues int
	// Scenes counts those that each hub listed at the end, and Missions the rows that only a commander and a crew decided on.
	Scenes, Missions int
	// Cuts counts the producers whose cuts were placed, Owed the reports that some ranking had to count, and Named the ranked IDs.
	Cuts, Owed, Named int
	// Forks counts the replaced logs and Clones after which a ranking was read. Clones counts only those that the hubs had to notice.
	Forks, Clones int
	// Rulings counts those that were confirmed, and Epochs those that had to be published.
	Rulings, Epochs, Links, Nodes int
	// Timed counts the epochs whose deadline fell within the run, Present the cloudlets that an epoch
	// had to count, and Stragglers the partial rankings that were owed a revision.
	Timed, Present, Stragglers int
	// Movers counts the producers that had no excuse for lacking their moves, and Views the ways of listing calls that were compared.
	Movers, Views int
	// Delays, in rising order, are from an epoch's end to the first reading of it,
	// for the epochs that had to be on time.
	Delays []time.Duration
	// FullestLink is the most that any link carried in an epoch, as a part of its budget.
	FullestLink float64
}

type judge struct {
	// Record is the whole record, less the answers that a restore took back.
	*Record
	whole   *Record
	verdict Verdict
	// logs are by cloudlet, oldest first.
	logs map[string][]*log
	// ledger is in the order of the steps.
	ledger    []entry
	announced []Change
	// named holds the scene at which each ID was first ranked.
	named map[string]int
}

// Judge checks a record against every promise.
func Judge(r *Record) Verdict {
	j := rebuild(r)
	j.checkRestores()
	j.checkCoverage()
	j.checkFormats()
	j.checkDistricts()
	j.checkStreams()
	j.checkRulings()
	j.checkSplits()
	j.checkIDs()
	j.checkScores()
	j.checkReportsCount()
	j.checkTravels()
	j.checkBelated()
	j.checkLastKnown()
	j.checkVerification()
	j.checkClones()
	j.checkBans()
	j.checkPhotos()
	j.checkQuotes()
	j.checkPhotosStay()
	j.checkOriginals()
	j.checkCalls()
	j.checkRescues()
	j.checkMissions()
	j.checkRejections()
	j.checkLists()
	j.checkAnswers()
	j.checkProvisional()
	for _, p := range r.Provisionals {
		j.recountProvisional(p)
	}
	j.checkBudgets()
	j.checkRecovery()
	if !r.Attached {
		j.checkTimeliness()
		j.checkArrivals()
		j.verdict.Nodes = len(j.Hubs) + len(j.Cloudlets)
	}
	for _, c := range r.Crashes {
		if !j.stoppedForRoom(c) {
			j.fail(Alive, "at %s, %s", clock(c.At), c.Words)
		}
	}
	j.verdict.Named, j.verdict.Rulings, j.verdict.Links = len(j.named), len(j.Rulings), len(j.Traffic)
	return j.verdict
}

// rebuild makes the logs and the ledger that the checks work on.
func rebuild(r *Record) *judge {
	j := &judge{whole: r, Record: r.surviving()}
	j.rebuildLogs()
	j.rebuildLedger()
	return j
}

// JudgeLedger makes the checks that hold for any workload. It needs only the
// settings, the cloudlets, and what the hubs said of rankings, steps and changes.
func JudgeLedger(r *Record) Verdict {
	j := &judge{Record: r}
	j.rebuildLedger()
	j.checkCoverage()
	return j.verdict
}

func (j *judge) fail(p Promise, format string, args ...any) {
	j.verdict.Violations = append(j.verdict.Violations, violation(p, format, args...))
}

func violation(p Promise, format string, args ...any) Violation {
	return Violation{p, fmt.Sprintf(format, args...)}
}

// clock writes a time of day, as the nodes' logs do.
func clock(t time.Time) string { return t.UTC().Format("15:04:05.000") }
