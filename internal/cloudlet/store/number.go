package store

import (
	"cmp"
	"context"
	"errors"

	"crest/internal/model/family"
	"crest/internal/model/report"
)

// numbering gives seqs to the reports of one commit. Its lookups see those too, and give a zero Saved for a report that is not there.
type numbering struct {
	*Store
	// fresh are the new records, and dependent the reports whose results rest on one of those.
	fresh, dependent []pending
	// freshKeys has the seqs of the fresh ones, which the index lacks yet.
	freshKeys map[retryKey]uint64
	logs      map[string]*family.Log
	carries   bool
	// repeats gives the first origins of held reports that turned out to be in the log already.
	repeats map[report.OriginID]report.OriginID
	// failure means that a family is only half linked, so nothing may be committed.
	failure error
}

// number gives every report its result, as if the commit will succeed.
func (s *Store) number(reports []pending) *numbering {
	n := &numbering{Store: s, freshKeys: map[retryKey]uint64{}, logs: map[string]*family.Log{}, repeats: map[report.OriginID]report.OriginID{}}
	for _, p := range reports {
		result, err := n.take(p)
		if err != nil {
			result = Result{Err: s.notice(err)}
		}
		if *p.result = result; n.freshKeys[p.key] != 0 || result.Seq > s.Head() {
			n.dependent = append(n.dependent, p)
		}
	}
	return n
}

// commit appends the fresh reports to next.
func (n *numbering) commit(next state) error {
	next.Carries = next.Carries || n.carries
	err := cmp.Or(n.failure, n.secondOrigins.add(n.dir, n.repeats))
	if err == nil {
		err = n.Store.append(next, n.fresh)
	}
	if err == nil {
		n.keepFamilies()
	}
	return err
}

func (n *numbering) keepFamilies() {
	for reporter, log := range n.logs {
		n.families.Add(reporter, log)
	}
}

func (n *numbering) take(p pending) (Result, error) {
	r, photos, _ := decodeContent(p.content) // It was encoded here, or has passed its checksum.
	first, err := n.sameOrigin(&r)
	if first.Seq != 0 || err != nil {
		if err == nil {
			err = n.mendFamily(&first.Report)
		}
		return Result{Seq: first.Seq, Origin: first.Report.Origin.ID, Repeated: true}, err
	}
	stray := false
	if r.IsCorrection() {
		if stray, err = n.nameTarget(&r); err != nil {
			return Result{}, err
		}
		p.content = encodeContent(&r, photos)
	}
	known := n.judge(p)
	if acknowledged := !p.origin.IsZero(); acknowledged && errors.Is(known.Err, ErrConflict) {
		p = p.alias()
		r.ID, known = heldAs(p.content).Report.ID, n.judge(p)
	}
	if known == (Result{}) && stray && correctsItself(&r) {
		known.Err = ErrConflict
	}
	if p.held != nil && known.Repeated && !p.origin.IsZero() {
		n.repeats[r.Origin.ID] = known.Origin
	}
	if err = known.Err; known == (Result{}) {
		known, err = n.add(p, &r, photos)
	}
	known.Stray = stray
	return known, err
}

// mendFamily is for a report that comes again, as each one does that a merge has cut off the log.
func (n *numbering) mendFamily(r *report.Report) error {
	log, err := n.familiesOf(r.Reporter)
	if log != nil {
		for _, repeat := range log.Mend(r.Origin.ID, n.nextSeq()-1) {
			n.failure = cmp.Or(n.failure, n.repeat(repeat))
		}
	}
	return err
}

// sameOrigin returns the log's own copy of a report. If another report has its origin, it gets the next boot that is free.
func (n *numbering) sameOrigin(r *report.Report) (Saved, error) {
	for r.Origin.ID = n.view().identify(r.Origin.ID); ; r.Origin.ID.Boot++ {
		if saved, err := n.byOrigin(r.Origin.ID); saved.Seq == 0 || !sharesOriginOnly(r, &saved.Report) {
			return saved, err
		}
	}
}

// nameTarget gives a correction the id and the origin of its target, if the log has that. A seq that is not its
// sender's, which could not be refused if the correction was held, becomes an id that names nothing.
func (n *numbering) nameTarget(r *report.Report) (stray bool, err error) {
	r.CorrectsOrigin = n.view().identify(r.CorrectsOrigin)
	target, err := n.findTarget(r)
	if target.isOf(r.Reporter) {
		r.CorrectsID, r.CorrectsOrigin = target.Report.ID, target.Report.Origin.ID
	} else if r.CorrectsID == "" && r.CorrectsOrigin.IsZero() {
		r.CorrectsID = suffixed("unknown", r.Corrects)
	}
	return !target.isOf(r.Reporter), err
}

// findTarget goes by the origin if that is given. Of two reports that were acknowledged with
// one id, it takes the one whose seq is given, or else the later.
func (n *numbering) findTarget(r *report.Report) (Saved, error) {
	if !r.CorrectsOrigin.IsZero() {
		return n.byOrigin(r.CorrectsOrigin)
	}
	target, err := n.get(r.Corrects)
	if err != nil || r.CorrectsID == "" || target.isOf(r.Reporter) && target.Report.ID == r.CorrectsID {
		return target, err
	}
	if target, err = n.byKey(keyOf(aliased, r.Reporter, r.CorrectsID)); target.Seq != 0 || err != nil {
		return target, err
	}
	return n.byKey(keyOf(own, r.Reporter, r.CorrectsID))
}

func (n *numbering) judge(p pending) Result {
	if seq := n.freshKeys[p.key]; seq != 0 {
		return n.repeatOf(p, seq, n.fresh[seq-n.Head()-1].content)
	}
	return n.findOriginal(p)
}

// add appends a report that is new to the log.
func (n *numbering) add(p pending, r *report.Report, photos []Digest) (_ Result, err error) {
	if !r.Origin.Latest.IsZero() {
		if r.Precedes, err = n.placeOf(r); err != nil {
			return Result{}, err
		}
	}
	r.Precedes = min(r.Precedes, n.nextSeq())
	log, err := n.familiesFor(r)
	if err != nil {
		return Result{}, err
	}
	if r.Origin.IsZero() {
		r.Origin = n.newOrigin()
	}
	var link family.Link
	var repeats []family.Repeat
	if log != nil {
		link, repeats = log.Add(family.VersionOf(r), family.Place{Seq: n.nextSeq(), Precedes: r.Precedes}, func(seq uint64) bool {
			target, err := n.get(seq)
			countedTogether := target.Report.Origin.ID.Producer == r.Origin.ID.Producer
			return err == nil && countedTogether && r.Restates(&target.Report)
		})
	}
	link.Set(r)
	result := Result{Seq: n.nextSeq(), Origin: r.Origin.ID}
	n.append(p, r, photos)
	for _, repeat := range repeats {
		n.failure = cmp.Or(n.failure, n.repeat(repeat))
	}
	return result, nil
}

// familiesFor returns the Log that a new report belongs in, with its target, or nil if it neither corrects nor is corrected.
func (n *numbering) familiesFor(r *report.Report) (*family.Log, error) {
	log, err := n.familiesOf(r.Reporter)
	switch {
	case err != nil || r.Reporter == "":
		return nil, err
	case r.IsCorrection():
		n.logs[r.Reporter] = cmp.Or(log, family.NewLog())
		return n.logs[r.Reporter], n.noteTargets(n.logs[r.Reporter], r)
	case log != nil && log.Names(family.VersionOf(r)):
		return log, nil
	}
	return nil, nil
}

// repeat appends a report that the log has, in its old place by order.
func (n *numbering) repeat(again family.Repeat) error {
	record, err := n.record(again.Of)
	if err != nil {
		return err
	}
	saved, err := n.view().saved(again.Of, record)
	r := unnumbered(saved.Report)
	again.Set(r)
	r.Again, r.Precedes = true, cmp.Or(saved.Report.Precedes, again.Of)
	n.append(pending{result: new(Result)}, r, record.photos())
	return err
}

func (n *numbering) nextSeq() uint64 { return n.Head() + uint64(len(n.fresh)) + 1 }

func (n *numbering) append(p pending, r *report.Report, photos []Digest) {
	for _, key := range keysOf(n.nextSeq(), r) {
		n.freshKeys[key] = n.nextSeq()
	}
	p.content = encodeContent(r, photos)
	n.fresh, n.carries = append(n.fresh, p), n.carries || r.CarriedTo(n.Producer()) || !r.LapsesAt.IsZero()
}

func (n *numbering) record(seq uint64) (record, error) {
	if head := n.Head(); seq > head && seq < n.nextSeq() {
		return record{content: n.fresh[seq-head-1].content}, nil
	}
	return n.Store.record(seq)
}

func (n *numbering) get(seq uint64) (Saved, error) {
	if seq == 0 || seq >= n.nextSeq() || !n.scope().has(seq) {
		return Saved{}, nil
	}
	record, err := n.record(seq)
	if err != nil || record.void() {
		return Saved{}, err
	}
	return n.view().saved(seq, record)
}

func (n *numbering) byKey(key retryKey) (Saved, error) { return n.findBy(n.findShown, key) }

func (n *numbering) findBy(find func(retryKey) (uint64, error), key retryKey) (_ Saved, err error) {
	seq := n.freshKeys[key]
	if seq == 0 {
		if seq, err = find(key); err != nil {
			return Saved{}, err
		}
	}
	return n.get(seq)
}

func (n *numbering) byOrigin(id report.OriginID) (Saved, error) {
	if id.IsZero() {
		return Saved{}, nil
	}
	id = n.firstOrigin(id)
	saved, err := n.get(id.Counter)
	if err == nil && saved.Report.Origin.ID != id {
		saved, err = n.findBy(n.disk.find, originKey(id)) // An ended drill's copy is saved once too.
	}
	if saved.Report.Origin.ID != id {
		return Saved{}, err
	}
	return saved, err
}

// amend commits the records that write adds of the cloudlet's own accord.
func (s *Store) amend(ctx context.Context, write func(*numbering) error) error {
	defer s.awaitTwin()
	return s.changeTime(ctx, func(state) error {
		if err := s.admitHeld(); err != nil {
			return err
		}
		n := s.number(nil)
		if err := write(n); err != nil || len(n.fresh) == 0 {
			return s.notice(err)
		}
		return n.commit(s.current.Load().state)
	})
}
