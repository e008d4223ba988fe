package history

import (
	"maps"
	"slices"
	"time"
)

const (
	// wordWait is the longest that a caller's word may wait at another cloudlet.
	wordWait = 100 * time.Second
	// A caller's words must reach a row from followBefore the call until followFor after it was closed.
	followBefore, followFor = 5 * time.Minute, 3 * time.Hour
	// carryTime is ample for a message to reach the hubs, on any budget that has no backlog.
	carryTime = 10 * time.Minute
	// stampError allows for the clocks of two cloudlets, and for the time that a receipt takes.
	stampError = 5 * time.Second
)

// AwaitsWords reports whether a list of calls lacks a caller's later word that may still be on its way.
func (r *Record) AwaitsWords(list Reading[CallList]) bool {
	j := &judge{Record: r, logs: rebuild(r).logs}
	j.checkLaterWords(list, j.owedCalls())
	j.checkPossiblePleas(list)
	return len(j.verdict.Violations) > 0 && list.At.Sub(r.Calm) < wordWait+r.Slack
}

// receipt names a message in a row's history.
type receipt struct {
	cloudlet string
	seq      uint64
}

// rowsOf returns the histories that each message is in.
func rowsOf(histories map[string][]CallPast) map[receipt][][]CallPast {
	rows := map[receipt][][]CallPast{}
	for _, history := range histories {
		for _, p := range history {
			if p.Seq > 0 {
				rows[receipt{p.Producer, p.Seq}] = append(rows[receipt{p.Producer, p.Seq}], history)
			}
		}
	}
	return rows
}

// follows reports whether a word must reach a row because of a call, which is in the given rows.
func (j *judge) follows(word saved, call *Report, rows [][]CallPast) bool {
	first := slices.IndexFunc(call.Attempts, func(a Attempt) bool { return a.Seq > 0 })
	if first < 0 || word.Report == call || call.Attempts[first].Done.Sub(word.sent) > followBefore-stampError {
		return false
	}
	if word.Corrects == call.ID || word.confirmed.Sub(call.Attempts[0].Sent) < followFor {
		return true
	}
	return slices.ContainsFunc(rows, func(history []CallPast) bool { return !j.wasLongClosed(history, word.confirmed) })
}

// wasLongClosed reports whether a row's last change of state before a time was a closing, followFor earlier or more. A message reopens a row.
func (j *judge) wasLongClosed(history []CallPast, at time.Time) bool {
	var last CallPast
	for _, p := range history {
		if p.State != "" && (last.State == "" || p.Decided > last.Decided) && time.Unix(p.Decided, 0).Before(at.Add(-wordWait)) {
			last = p
		}
	}
	closed := time.Unix(last.Decided, 0)
	reopens := func(p CallPast) bool { return j.cameBetween(receipt{p.Producer, p.Seq}, closed, at) }
	return last.State == "closed" && at.Sub(closed) > followFor-stampError && !slices.ContainsFunc(history, reopens)
}

// cameBetween reports whether a message was written after one time, and had a quiet carryTime in which to reach the hubs before another.
func (j *judge) cameBetween(message receipt, from, to time.Time) bool {
	logs := j.logs[message.cloudlet]
	if len(logs) != 1 {
		return false
	}
	s, known := logs[0].saved[message.seq]
	if !known || !s.sent.After(from.Add(stampError)) {
		return false
	}
	for start := s.confirmed; start.Add(carryTime).Before(to); start = start.Add(carryTime) {
		if j.faulty(append([]string{message.cloudlet}, j.Hubs...), start.Add(-j.Rejoin()), start.Add(carryTime)) == 0 {
			return true
		}
	}
	return false
}

// isWitness reports whether a report is a call by its words. It may be only in a crowd's count.
func isWitness(r *Report) bool {
	kind := kinds[r.Scene%len(kinds)]
	return !r.Denies && (kind == "rescue" || kind == "medical")
}

// settledWords yields the reports that the hubs have had time to get, of the cloudlets that have kept their first log.
func (j *judge) settledWords(yield func(receipt, saved) bool) {
	for cloudlet, logs := range j.logs {
		if len(logs) > 1 || slices.Contains(j.ShutOut, cloudlet) {
			continue
		}
		for seq, s := range logs[0].saved {
			if !s.confirmed.After(j.Calm) && !yield(receipt{cloudlet, seq}, s) {
				return
			}
		}
	}
}

// checkLaterWords requires that all that a caller wrote is in a row, as long as it follows any call of theirs.
func (j *judge) checkLaterWords(r Reading[CallList], owed map[string]bool) {
	rows, calls := rowsOf(r.Value.Histories), map[string][]*Report{}
	for _, report := range j.Reports {
		settled := len(report.Attempts) > 0 && report.Attempts[0].Done.Before(j.Calm)
		if settled && (owed[report.ID] || isWitness(report) && len(j.logs[report.Cloudlet]) == 1 && rows[receipt{report.Cloudlet, report.Seq()}] != nil) {
			calls[report.Reporter] = append(calls[report.Reporter], report)
		}
	}
	for at, s := range j.settledWords {
		isFollowed := func(call *Report) bool { return j.follows(s, call, rows[receipt{call.Cloudlet, call.Seq()}]) }
		if s.Reporter == "" || isWitness(s.Report) || !slices.ContainsFunc(calls[s.Reporter], isFollowed) {
			continue
		}
		if j.verdict.LaterWords++; rows[at] == nil && !j.isFoldedRepeat(at, s, rows) {
			j.fail(Called, "%s lacks %s, which the caller %s wrote at %s as seq %d", r.Hub, s.ID, s.Reporter, at.cloudlet, at.seq)
		}
	}
}

// isFoldedRepeat reports whether a message has travelled as a count. Its sender must have said the same floodAfter times, and once
// more for each whole minute since. The counts of their later repeats must cover it, and each of those repeats that is in no row.
func (j *judge) isFoldedRepeat(at receipt, word saved, rows map[receipt][][]CallPast) bool {
	const floodAfter = 8
	all, earlier, floods, uncounted := j.logs[at.cloudlet][0].saved, 0, false, 0
	for _, seq := range slices.Backward(slices.Sorted(maps.Keys(all))) {
		other, repeat := all[seq], receipt{at.cloudlet, seq}
		switch {
		case !saysTheSame(other.Report, word.Report):
		case seq < at.seq:
			earlier++
			floods = floods || earlier >= floodAfter+int(word.sent.Sub(other.confirmed)/time.Minute)
		case rows[repeat] != nil:
			uncounted -= moreOf(repeat, rows[repeat][0])
		case !other.confirmed.After(j.Calm): // A later one may still be on its way.
			uncounted++
		}
	}
	return floods && uncounted <= 0
}

// saysTheSame reports whether two reports have one sender, and tell a commander the same.
func saysTheSame(a, b *Report) bool {
	return a.Reporter == b.Reporter && a.Scene == b.Scene && a.East == b.East && a.Denies == b.Denies && a.Aside == b.Aside &&
		a.Call == b.Call && a.Insists == b.Insists && a.Corrects == b.Corrects && a.Withdraws == b.Withdraws
}

// moreOf returns the count that a message has in a history that holds it.
func moreOf(message receipt, history []CallPast) int {
	return history[slices.IndexFunc(history, func(p CallPast) bool { return receipt{p.Producer, p.Seq} == message })].More
}
