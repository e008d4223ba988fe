package carrier

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

// unknownLog is the boot of a line that was exported before there were origins, and so does not name its log.
const unknownLog = report.UpgradedBoot

// lastYear keeps an origin's times within what nanoseconds can count.
const lastYear = 2200

// ParseLine reads a line of an export, and returns an error unless a cloudlet can save it.
func ParseLine(text []byte) (*Line, error) {
	line := new(Line)
	if err := json.Unmarshal(text, line); err != nil {
		return nil, fmt.Errorf("it is not a line of an export (%.200s); export the cloudlet again", err.Error())
	}
	if line.Origin.IsZero() {
		line.guessOrigin()
	}
	origin := &line.Origin
	if origin.ID.Producer == "" || origin.ID.Counter >= 1<<63 {
		return nil, errors.New(`it does not say which cloudlet saved it; keep "crest_origin" as the export wrote it`)
	}
	for _, t := range []time.Time{origin.Earliest, origin.Latest, line.LapsesAt} {
		if !t.IsZero() && (t.Unix() < 0 || t.Year() > lastYear) {
			return nil, fmt.Errorf(`no cloudlet saved a report at %v; keep "crest_origin" as the export wrote it`, t)
		}
	}
	line.Normalize()
	return line, line.Validate(max(len(line.Digests), len(line.Photos), line.PhotoCount))
}

// checkFor refuses a line that could count both at a cloudlet and at its first one.
func (l *Line) checkFor(producer string, isGone func(cloudlet string) bool) error {
	if first := l.Origin.ID; first.NamesNoLog() && l.CarriedTo(producer) && !isGone(first.Producer) {
		return fmt.Errorf("an earlier release exported it, so it could count both here and at %[1]s; export %[1]s's folder again with this release, "+
			"or import the file at %[1]s, or if %[1]s is lost for good, run `crest retire %[1]s` and import the file at a cloudlet that has a link", first.Producer)
	}
	return nil
}

func (l *Line) guessOrigin() {
	at := func(seq uint64) report.OriginID {
		return report.OriginID{Producer: l.Producer, Boot: unknownLog, Counter: seq}
	}
	// A held report had no seq, but always an id.
	held := 1<<62 | xxhash.Sum64String(l.Reporter+"\n"+l.ID)>>2
	l.Origin = report.Origin{ID: at(cmp.Or(l.Seq, held)), Site: cmp.Or(l.FormerSite, l.HereAt), Latest: l.Received}
	if l.Corrects != 0 && l.CorrectsID == "" {
		l.CorrectsOrigin = at(l.Corrects)
	}
}

func (l *Line) submissionTo(log *store.Store) store.Submission {
	r := &l.Report
	if l.Origin.ID.NamesNoLog() && !r.CarriedTo(log.Producer()) {
		l.recogniseIn(log)
	}
	now, known := log.Now()
	if known && r.Origin.Latest.After(now) {
		r.Origin.Earliest, r.Origin.Latest = time.Time{}, now
	}
	// Without a site of its own it would be read as from this cloudlet's.
	r.Relayed = r.Relayed || r.Origin.Site == nil && r.CarriedTo(log.Producer())
	lapsedOnTheWay := known && !l.LapsesAt.IsZero() && l.LapsesIf == 0 && !now.Before(l.LapsesAt)
	r.CountedElsewhere = r.CountedElsewhere || l.Lapsed || lapsedOnTheWay
	return store.Submission{Report: r, Kept: l.Digests}
}

// recogniseIn gives a line that names no log, and its target, their origins in its own cloudlet's log, if that has them.
func (l *Line) recogniseIn(log *store.Store) {
	own, err := log.Get(l.Seq)
	if sameRecord := own.Report.ID == l.ID && (l.RecordHash == "" || own.Identity() == "~"+l.RecordHash); err == nil && sameRecord {
		l.Origin = own.Report.Origin
	}
	if target, err := log.Get(l.CorrectsOrigin.Counter); err == nil && target.Report.Reporter == l.Reporter {
		l.CorrectsOrigin = target.Report.Origin.ID
	}
}
