package store

import (
	"cmp"
	"errors"

	"crest/internal/model/report"
)

// numbering gives seqs to the reports of one commit.
type numbering struct {
	*Store
	fresh []pending
	// byKey finds the fresh ones, which the index does not have yet.
	byKey map[retryKey]pending
	// familyReads counts the reports that were read to link corrections, less their own shares. searched has what that found, by reporter.
	familyReads int
	searched    map[string]*outrunVersions
}

// number gives every report its result, as if the commit will succeed. It
// returns the new ones, and those whose result rests on a new one.
func (s *Store) number(reports []pending) (fresh, dependent []pending) {
	n := numbering{Store: s, byKey: map[retryKey]pending{}}
	for _, p := range reports {
		if _, ok := n.byKey[p.key]; ok {
			dependent = append(dependent, p)
		}
		if err := n.nameTarget(&p); err != nil {
			*p.result = Result{Err: err}
			continue
		}
		known := n.judge(p)
		if p.held != nil && errors.Is(known.Err, ErrConflict) {
			p = p.alias()
			known = n.judge(p)
		}
		if known == (Result{}) {
			known = n.add(p)
		}
		*p.result = known
	}
	return n.fresh, dependent
}

// nameTarget gives a correction by seq the id of that report, which could not be looked up
// if the correction was held. If that is not its sender's, it gets an id that names nothing.
func (n *numbering) nameTarget(p *pending) error {
	r, photos, _ := decodeContent(p.content) // It was encoded here, or has passed its checksum.
	if r.Corrects == 0 || r.CorrectsID != "" {
		return nil
	}
	target, err := n.Get(r.Corrects)
	switch {
	case err == nil && target.Report.Reporter == r.Reporter:
		r.CorrectsID = target.Report.ID
	case err == nil || errors.Is(err, ErrNotFound):
		r.CorrectsID = suffixed("unknown", r.Corrects)
	default:
		return err
	}
	p.content = encodeContent(&r, photos)
	return nil
}

func (n *numbering) judge(p pending) Result {
	if original, ok := n.byKey[p.key]; ok {
		return n.repeatOf(p, original.result.Seq, original.content)
	}
	return n.findOriginal(p)
}

func (n *numbering) add(p pending) Result {
	r, photos, _ := decodeContent(p.content) // It was encoded here, or has passed its checksum.
	if err := n.link(&r); err != nil {
		return Result{Err: n.notice(err)}
	}
	p.content = encodeContent(&r, photos)
	n.fresh = append(n.fresh, p)
	for _, key := range keysOf(&r) {
		n.byKey[key] = p
	}
	return Result{Seq: n.Head() + uint64(len(n.fresh))}
}

// link joins a report to the one that it corrects by id, and to a correction of
// itself that came first. If two reports were acknowledged with that id, it takes the
// one whose seq it has, or else the later.
func (n *numbering) link(r *report.Report) (err error) {
	confirmed, err := n.seqNamesTarget(r)
	if err != nil {
		return err
	}
	if r.CorrectsID != "" && !confirmed {
		if r.Corrects, err = n.seqOf(keyOf(aliased, r.Reporter, r.CorrectsID), keyOf(own, r.Reporter, r.CorrectsID)); err != nil {
			return err
		}
	}
	if err := n.passToOvertaker(r); err != nil {
		return err
	}
	if err := n.passToStandingPart(r); err != nil {
		return err
	}
	correction, err := n.seqOf(keyOf(awaited, r.Reporter, r.ID))
	if r.Replaced, r.PhotosOnly = correction != 0, false; err != nil || r.Corrects == 0 {
		return err
	}
	target, err := n.reportAt(r.Corrects)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	if target.Reporter == r.Reporter {
		r.Corrects, r.PhotosOnly = cmp.Or(target.PhotosOf(), r.Corrects), r.Restates(&target)
	}
	return err
}

// reportAt is Get, for the reports of this commit too.
func (n *numbering) reportAt(seq uint64) (report.Report, error) {
	if head := n.Head(); seq > head && seq-head <= uint64(len(n.fresh)) {
		r, _, err := decodeContent(n.fresh[seq-head-1].content)
		return r, err
	}
	saved, err := n.Get(seq)
	return saved.Report, err
}

// seqNamesTarget reports whether a correction's seq and id are those of one report of its sender's.
func (n *numbering) seqNamesTarget(r *report.Report) (bool, error) {
	if r.Corrects == 0 || r.CorrectsID == "" {
		return false, nil
	}
	target, err := n.Get(r.Corrects)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return target.Report.Reporter == r.Reporter && target.Report.ID == r.CorrectsID, err
}

// seqOf returns the seq under the first key that has one, or 0.
func (n *numbering) seqOf(keys ...retryKey) (uint64, error) {
	for _, key := range keys {
		if p, ok := n.byKey[key]; ok {
			return p.result.Seq, nil
		}
		if seq, err := n.retries.find(n.disk, key); seq != 0 || err != nil {
			return seq, err
		}
	}
	return 0, nil
}
