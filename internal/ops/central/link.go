package central

import (
	"cmp"
	"slices"
	"strconv"

	"crest/internal/model/family"
	"crest/internal/model/report"
)

// linker takes one log's rows in order, and links their corrections as a cloudlet does.
type linker struct {
	*File
	log *fileLog
	// These give the positions in log.rows of the rows so far. bySeq goes by the file's own seqs.
	byID, bySeq map[uint64]int
	byOrigin    map[report.OriginID]int
	// awaited holds the ids that corrections have named, and families the corrections of each reporter.
	awaited  map[uint64]bool
	families map[string]*family.Log
}

// link also gives the rows their final seqs, unless the file is Numbered.
func (f *File) link(log *fileLog) {
	if len(log.corrections)+len(log.precedes) == 0 {
		for i := 0; !f.Numbered && i < len(log.rows); i++ {
			log.rows[i].seq = uint64(i + 1)
		}
		return
	}
	l := linker{f, log, map[uint64]int{}, map[uint64]int{}, map[report.OriginID]int{}, map[uint64]bool{}, map[string]*family.Log{}}
	rows := log.rows
	log.rows, log.links = make([]row, 0, len(rows)), map[position]family.Link{}
	for _, r := range rows {
		i := len(log.rows)
		l.bySeq[r.seq] = i
		r = l.append(r)
		if later, late := l.bySeq[log.precedes[r.at]]; late {
			log.precedes[r.at] = log.rows[later].seq
		}
		if log.corrections[r.at] || l.awaited[r.id] || log.byOrigin {
			l.take(r)
		}
		if r.id != 0 {
			l.byID[r.id] = i
		}
	}
}

func (l *linker) append(r row) row {
	if !l.Numbered {
		r.seq = uint64(len(l.log.rows) + 1)
	}
	l.log.rows = append(l.log.rows, r)
	return r
}

// version gives a row without an origin one that is made of its seq.
func (l *linker) version(r row, saved *report.Report) (family.Version, family.Place) {
	name := func(id uint64) string {
		if id == 0 {
			return ""
		}
		return strconv.FormatUint(id, 36)
	}
	v := family.VersionOf(saved)
	v.ID, v.CorrectsID = name(r.id), name(l.hashID(saved.Reporter, saved.CorrectsID))
	v.Origin.ID = cmp.Or(v.Origin.ID, report.OriginID{Counter: r.seq})
	return v, family.Place{Seq: r.seq, Precedes: saved.Precedes}
}

// take links the newest row.
func (l *linker) take(r row) {
	saved := l.saved(l.log, r)
	v, place := l.version(r, &saved)
	l.byOrigin[v.Origin.ID] = len(l.log.rows) - 1
	families := l.families[saved.Reporter]
	if corrected := families != nil && families.Names(v); saved.Reporter == "" || !saved.IsCorrection() && !corrected {
		return
	}
	families = cmp.Or(families, family.NewLog())
	l.families[saved.Reporter] = families
	l.awaited[l.hashID(saved.Reporter, saved.CorrectsID)] = saved.CorrectsID != ""
	v.CorrectsOrigin = cmp.Or(l.noteTarget(families, &saved), v.CorrectsOrigin)
	link, repeats := families.Add(v, place, func(uint64) bool { return saved.PhotosOnly })
	l.log.links[r.at] = link
	for i, repeat := range repeats {
		again := l.log.rows[slices.IndexFunc(l.log.rows, func(r row) bool { return r.seq == repeat.Of })]
		precedes := cmp.Or(l.log.precedes[again.at], repeat.Of)
		again.seq, again.receivedMs, again.at = r.seq+uint64(i+1), r.receivedMs, l.reports.add(l.reports.at(again.at))
		l.log.links[again.at], l.log.precedes[again.at] = repeat.Link, precedes
		l.append(again)
	}
}

// noteTarget tells families of the row that a correction names, and returns its origin, or zero if there is none yet.
func (l *linker) noteTarget(families *family.Log, correction *report.Report) report.OriginID {
	i, found := l.byOrigin[correction.CorrectsOrigin]
	switch {
	case found:
	case correction.CorrectsID != "":
		i, found = l.byID[l.hashID(correction.Reporter, correction.CorrectsID)]
	case correction.CorrectsOrigin.IsZero() && !correction.Replaced:
		i, found = l.bySeq[correction.Corrects]
	}
	row := l.log.rows[i]
	target := l.saved(l.log, row)
	if !found || target.Reporter != correction.Reporter || i == len(l.log.rows)-1 {
		return report.OriginID{}
	}
	v, place := l.version(row, &target)
	if !families.Has(row.seq) {
		families.Note(v, place, family.Link{})
	}
	return v.Origin.ID
}
