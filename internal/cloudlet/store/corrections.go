package store

import (
	"context"
	"errors"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/model/family"
	"crest/internal/model/report"
)

// keptFamilies is how many reporters' corrections stay in memory, so that a long family is not read for each new version.
const keptFamilies = 1024

func newFamilies() *simplelru.LRU[string, *family.Log] {
	kept, _ := simplelru.NewLRU[string, *family.Log](keptFamilies, nil) // It fails only for a size below 1.
	return kept
}

// familiesOf returns a reporter's corrections, those of this commit too, or nil if there are none.
// They leave the store's memory until the commit has succeeded.
func (n *numbering) familiesOf(reporter string) (*family.Log, error) {
	if log := n.logs[reporter]; log != nil || reporter == "" {
		return log, nil
	}
	log, kept := n.families.Peek(reporter)
	if !kept {
		var err error
		if log, err = n.readFamilies(reporter); log == nil {
			return nil, err
		}
	}
	n.families.Remove(reporter)
	n.logs[reporter] = log
	return log, nil
}

func (n *numbering) readFamilies(reporter string) (*family.Log, error) {
	seqs, err := n.disk.seqs(correctionsKey(reporter))
	if len(seqs) == 0 || err != nil {
		return nil, err
	}
	log := family.NewLog()
	for _, seq := range seqs {
		saved, err := n.Get(seq)
		if isOfAnotherOperation := errors.Is(err, ErrNotFound); isOfAnotherOperation || err == nil && !saved.isOf(reporter) {
			continue
		}
		if err == nil {
			err = n.noteTargets(log, &saved.Report)
		}
		if err != nil {
			return nil, err
		}
		noteVersion(log, saved)
	}
	return log, nil
}

// noteTargets tells log of the originals that a report names or replaces. Corrections it gets from the index.
func (n *numbering) noteTargets(log *family.Log, r *report.Report) error {
	bySeq, seqErr := n.get(r.Corrects)
	byOrigin, originErr := n.byOrigin(r.CorrectsOrigin)
	byID, idErr := n.byKey(keyOf(own, r.Reporter, r.CorrectsID))
	for _, target := range []Saved{bySeq, byOrigin, byID} {
		if target.isOf(r.Reporter) && !target.Report.IsCorrection() && !log.Has(target.Seq) {
			noteVersion(log, target)
		}
	}
	return errors.Join(seqErr, originErr, idErr)
}

func noteVersion(log *family.Log, saved Saved) {
	r := &saved.Report
	log.Note(family.VersionOf(r), family.Place{Seq: saved.Seq, Precedes: r.Precedes}, family.LinkOf(r))
}

// isOf reports whether s is a report, and a reporter's own.
func (s Saved) isOf(reporter string) bool { return s.Seq != 0 && s.Report.Reporter == reporter }

// Versions returns, by seq, every version that the log has of a saved report's family.
func (s *Store) Versions(of Saved) ([]Saved, error) {
	var seqs []uint64
	err := s.change(context.Background(), func(state) error {
		n := s.number(nil)
		defer n.keepFamilies()
		log, err := n.familiesOf(of.Report.Reporter)
		if log != nil {
			seqs = log.Family(of.Report.Origin.ID)
		}
		return s.notice(err)
	})
	if len(seqs) == 0 || err != nil {
		return []Saved{of}, err
	}
	versions := make([]Saved, len(seqs))
	for i, seq := range seqs {
		if versions[i], err = s.Get(seq); err != nil {
			return nil, err
		}
	}
	return versions, nil
}

// Supersede withdraws a report, if it still stands in this log, because a version at another cloudlet stands instead.
// It returns the version that stands here afterwards, or ErrNotFound. That may be one which had lost to the
// report: only the hubs can tell whether it loses to the other too.
func (s *Store) Supersede(ctx context.Context, target, by report.OriginID) (stands report.OriginID, err error) {
	err = s.amend(ctx, func(n *numbering) error {
		lost, err := s.FindOrigin(target)
		if err != nil {
			return err
		}
		if stands, err = n.standingFor(&lost.Report); stands != target || err != nil {
			return err
		}
		withdrawal := &report.Report{Reporter: lost.Report.Reporter, CorrectsOrigin: target, Withdraws: true, ReplacedBy: by}
		result, err := n.take(pendingOf(encodeContent(withdrawal, nil)))
		stands = result.Origin
		return err
	})
	return stands, err
}

// Relink has only the version that stands count for a saved report's family, as a repair may have brought others back.
func (s *Store) Relink(ctx context.Context, r *report.Report) error {
	return s.amend(ctx, func(n *numbering) error { return n.mendFamily(r) })
}

// correctsItself reports whether a new report has the id of the one that it corrects, which its first cloudlet would refuse.
func correctsItself(r *report.Report) bool {
	return r.Origin.IsZero() && r.ID != "" && r.ID == r.CorrectsID
}

// standingFor returns the version that stands for a saved report's family.
func (n *numbering) standingFor(r *report.Report) (report.OriginID, error) {
	log, err := n.familiesOf(r.Reporter)
	if log == nil {
		return r.Origin.ID, err
	}
	return log.StandingFor(r.Origin.ID), nil
}
