package carrier

import (
	"bytes"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// staysBehind reports whether a line is of an ended drill, or of a purged operation that was done with it: the hubs
// have had it as a call, or have counted it and it is no plea. Its cloudlet has yet to hear of the switch, and so exports it.
func (l *Line) staysBehind(operations operation.List, r func() *rules.Rules) bool {
	fate := operations.FateOf(operation.OfReport(&l.Report))
	if fate != operation.Purged || l.Seen {
		return fate != operation.Real
	}
	if hasCounted := l.Lapsed || !l.LapsesAt.IsZero() && l.LapsesIf == 0; !hasCounted {
		return false
	}
	reader := feature.ExtractorOf(r().Vocabulary())
	read := reader.Extract(&l.Report, nil)
	return !read.Danger && read.PleaChance == 0 && !read.Unread && !reader.MayBeForeign(l.Text) && !l.IsCorrection() && l.Contact == ""
}

// deniersIn names the senders who say, in some lines, that a drill which has ended was none. The log must have all of
// their reports from it, since the hubs will ask for those once they have that word.
func deniersIn(lines []byte, operations operation.List) map[string]bool {
	senders := map[string]bool{}
	if !slices.ContainsFunc(operations, func(o operation.Operation) bool { return o.Drill && !o.IsPurged() && o.ID != operations.Running().ID }) {
		return senders
	}
	for text := range bytes.Lines(lines) {
		line, err := ParseLine(text)
		if err == nil && call.SenderKey(line.Reporter) != 0 && operations.HeedsNoDrill(line.Origin.Latest) && line.SaysNoDrill() {
			senders[line.Reporter] = true
		}
	}
	return senders
}
