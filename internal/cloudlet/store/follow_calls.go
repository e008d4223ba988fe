package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// Of the reports that stay with an ended operation, the next one keeps:
//
//   - those of the calls and possible pleas that the hubs carry over;
//   - the real pleas that the hubs lack, and all else of their senders' that they lack. In a drill, findRealSenders says whose are real;
//   - a closed call whose sender has written since, unheard, and in a drill the call of someone who has since said that it is real;
//   - a recent address that stands alone, whose call may wait at a cloudlet that is away;
//   - the pleas that an earlier release has passed over;
//   - a closed call whose answer has yet to come, or to be texted.

// Sort is what a report is to the commanders.
type Sort int

// The sorts.
const (
	Plain Sort = iota
	// Place gives an address, and tells of no trouble.
	Place
	// Word may belong to a call: it is a correction, say, or its sender has called elsewhere.
	Word
	// Plea is a call by itself, or may be one. A PlacedPlea surely is, and gives its own address too.
	Plea
	PlacedPlea
)

// Reader is what Follow must know of the cloudlet's rules.
type Reader struct {
	// SaysExercise means that the form has said so until now.
	SaysExercise bool
	Sort         func(*report.Report) Sort
	// House names the address that a report gives, or is "".
	House func(*report.Report) string
	// Overlooked returns the seqs of the pleas and words that an earlier release has not sent, of those up to a seq.
	Overlooked func(through uint64) []uint64
	// Untexted, unless nil, returns the reports whose senders have an answer that no gateway has taken yet.
	Untexted func() []report.OriginID
}

// mostRecalled is how many of a sender's messages go to the hubs again with a closed call.
const mostRecalled = 16

// keeper chooses for one switch.
type keeper struct {
	*Store
	Reader
	operation.Handover
	ended scope
	// kept has the seqs that go on. The hubs must be sent the overlooked and the recalled again.
	kept, overlooked, recalled map[uint64]bool
	// closed has the seqs of the handover's Closed, and recent is the last from before its CallsFrom.
	closed []uint64
	recent uint64
	// denials are the next share's.
	denials seqList
	// callers are the senders whose words go on. unsent has all that the hubs may lack of each sender.
	callers map[string]bool
	unsent  map[string][]uint64
	// real has the keys of the senders who are known to be no actors.
	real map[uint64]bool
	// unheard has each sender's first message that may need an earlier one, and places their addresses.
	unheard map[string]Saved
	places  map[string][]uint64
}

func (s *Store) keepCalls(ctx context.Context, ended scope, next *share, h operation.Handover, reader Reader) error {
	k := &keeper{
		Store: s, Reader: reader, Handover: h, ended: ended, kept: map[uint64]bool{}, overlooked: map[uint64]bool{}, recalled: map[uint64]bool{},
		callers: map[string]bool{}, unsent: map[string][]uint64{}, unheard: map[string]Saved{}, places: map[string][]uint64{},
	}
	if err := errors.Join(k.findRealSenders(), k.keepCarried()); err != nil {
		return err
	}
	if err := errors.Join(k.keepUnsent(ctx), k.keepOverlooked(), k.recall(ctx)); err != nil {
		return err
	}
	for sender := range k.callers {
		for _, seq := range k.unsent[sender] {
			k.kept[seq] = true
		}
	}
	if k.NoneAway { // They are among the next share's Words, which a purge deletes.
		clear(k.places)
	}
	for _, seqs := range k.places {
		for _, seq := range seqs {
			k.kept[seq] = true
		}
	}
	if hasSentNothingSince := h.Sent <= ended.Sent; hasSentNothingSince {
		for _, seq := range ended.Recalled {
			k.recalled[seq] = true
		}
	}
	maps.Copy(k.kept, k.overlooked)
	maps.Copy(k.kept, k.recalled)
	answered, err := k.answered()
	if err != nil {
		return err
	}
	answered = slices.DeleteFunc(answered, func(seq uint64) bool { return k.kept[seq] })
	next.Settled = slices.DeleteFunc(ended.Settled.with(k.closed), func(seq uint64) bool { return k.kept[seq] || !next.has(seq) })
	next.Settled = next.Settled.with(answered)
	for _, seq := range answered {
		k.kept[seq] = true
	}
	next.Words = k.recentWords(next)
	next.HasCalls = len(k.kept) > 0
	maps.DeleteFunc(k.kept, func(seq uint64, _ bool) bool { return next.has(seq) || !ended.has(seq) })
	next.Kept, next.Overlooked, next.Recalled = slices.Sorted(maps.Keys(k.kept)), slices.Sorted(maps.Keys(k.overlooked)), slices.Sorted(maps.Keys(k.recalled))
	next.Sent, next.Denials = h.Sent, k.denials
	return nil
}

// findRealSenders judges a drill's senders as the hubs do: all that someone writes is real, if one call of theirs is.
func (k *keeper) findRealSenders() error {
	k.real = map[uint64]bool{}
	if !k.ended.known.Running().Drill {
		return nil
	}
	for _, sender := range k.RealCallers {
		k.real[sender] = true
	}
	unheard := map[string]bool{}
	err := k.scanIn(k.ended, k.Sent, k.Head(), func(saved Saved) error {
		unheard[saved.Report.Reporter] = true
		return nil
	})
	if err != nil || len(unheard) == 0 {
		return err
	}
	return k.scanIn(k.ended, 0, k.Head(), func(saved Saved) error {
		r := &saved.Report
		if sender := call.SenderKey(r.Reporter); unheard[r.Reporter] && sender != 0 && k.isRealItself(&saved) && (r.SaysNoDrill() || k.Sort(r) >= Plea) {
			k.real[sender] = true
		}
		return nil
	})
}

func (k *keeper) isReal(saved *Saved) bool {
	return k.real[call.SenderKey(saved.Report.Reporter)] || k.isRealItself(saved)
}

func (k *keeper) isRealItself(saved *Saved) bool {
	return !k.ended.known.Running().Drill || saved.Report.SaysNoDrill() || k.ended.isUnwarned(k.Producer(), saved)
}

func (k *keeper) isSent(seq uint64) bool {
	_, isDone := slices.BinarySearch(k.Done, seq)
	return seq <= k.Sent || isDone || k.ended.Settled.has(seq)
}

// keepCarried also counts as sent the calls that have come to the hubs by another way, and were closed.
func (k *keeper) keepCarried() (err error) {
	for _, seq := range k.Carried {
		if seq <= k.Head() {
			k.kept[seq] = true
		}
	}
	if k.closed, err = k.seqsOf(k.Closed); err != nil {
		return err
	}
	k.Done = seqList(k.Done).with(k.closed)
	for _, stub := range k.Unfetched {
		if saved, err := k.FindOrigin(stub.Origin); err == nil && (k.isReal(&saved) || saved.Report.CarriedTo(k.Producer())) {
			k.kept[saved.Seq] = true
		} else if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return nil
}

// answered returns the reports whose answers have yet to come, or to be texted.
func (k *keeper) answered() ([]uint64, error) {
	seqs, err := k.seqsOf(k.Answered)
	if k.Untexted == nil {
		return seqs, err
	}
	for _, origin := range k.Untexted() {
		if saved, err := k.FindOrigin(origin); err == nil && k.ended.has(saved.Seq) && k.isReal(&saved) {
			seqs = append(seqs, saved.Seq)
		}
	}
	return seqs, err
}

// seqsOf leaves out the origins that the log lacks.
func (k *keeper) seqsOf(stubs call.Stubs) (seqs []uint64, _ error) {
	for _, stub := range stubs {
		if saved, err := k.FindOrigin(stub.Origin); err == nil {
			seqs = append(seqs, saved.Seq)
		} else if !errors.Is(err, ErrNotFound) {
			return nil, err
		}
	}
	return seqs, nil
}

// recentWords returns the next share's Words. It must follow keepUnsent.
func (k *keeper) recentWords(next *share) stretches {
	if k.ended.known.Running().Drill {
		return nil
	}
	words := stretches{}.with(k.ended.Floor, next.Began)
	for _, stretch := range k.ended.Counted {
		words = words.without(stretch[0], stretch[1])
	}
	for _, stretch := range k.ended.Words {
		words = words.with(stretch[0], stretch[1])
	}
	return words.without(0, k.recent)
}

func (k *keeper) keepUnsent(ctx context.Context) (err error) {
	isDrill, recent := k.ended.known.Running().Drill, k.Head()
	if !isDrill && !k.CallsFrom.IsZero() {
		if recent, err = k.cutBefore(ctx, k.CallsFrom); err != nil {
			return err
		}
	}
	k.recent = recent
	from := min(k.Sent, recent)
	for seq := range k.kept {
		from = min(from, max(seq, 1)-1)
	}
	return k.scanIn(k.ended, from, k.Head(), func(saved Saved) error {
		r, seq, sort := &saved.Report, saved.Seq, Plain
		hasSender, isCarried, isUnsent := call.SenderKey(r.Reporter) != 0, k.kept[seq], !k.isSent(seq)
		isOwed := isUnsent && !isCarried && k.isReal(&saved)
		if mayBePlace := seq > recent && !isCarried && strings.ContainsAny(r.Typed(), "0123456789"); isOwed || mayBePlace {
			sort = k.Sort(r)
		}
		// The drill may have ended several operations ago.
		deniesDrill := isOwed && (isDrill || k.ended.known.HeedsNoDrill(saved.Received)) && r.SaysNoDrill()
		if isOwed && (sort >= Word || k.real[call.SenderKey(r.Reporter)]) || deniesDrill {
			k.kept[seq] = true
		}
		if !hasSender {
			return nil
		}
		if deniesDrill && k.makesACall(&saved) {
			k.denials = append(k.denials, seq)
		}
		if k.kept[seq] {
			k.callers[r.Reporter] = true
		}
		if isUnsent {
			k.unsent[r.Reporter] = append(k.unsent[r.Reporter], seq)
		}
		if sort == Place && seq > recent {
			k.places[r.Reporter] = append(k.places[r.Reporter], seq)
		}
		needsEarlier := isOwed && saved.IsMessage() && (sort != PlacedPlea || r.IsCorrection() || deniesDrill)
		if first, known := k.unheard[r.Reporter]; needsEarlier && (!known || k.isSent(first.Seq)) || sort == Place && !known {
			k.unheard[r.Reporter] = Saved{Seq: seq, Received: saved.Received, Report: report.Report{Corrects: r.Corrects}}
		}
		return nil
	})
}

// makesACall reports whether a denial is sure to be sent. A purge would wait for any other for ever.
func (k *keeper) makesACall(denial *Saved) bool {
	r := &denial.Report
	if r.Corrects != 0 {
		if before, err := k.Get(r.Corrects); err == nil && before.Report.SaysNoDrill() {
			return false
		}
	}
	return denial.IsMessage() && !r.Withdraws && k.ended.known.HeedsNoDrill(r.Origin.Latest)
}

// IsMessage is false for a record that the log has added by itself. No hub is sent that.
func (s *Saved) IsMessage() bool { return !s.Report.Again && s.Report.ReplacedBy.IsZero() }

// cutBefore returns a seq after which lies all that the log shows from a time on.
func (k *keeper) cutBefore(ctx context.Context, t time.Time) (uint64, error) {
	cut, err := k.cutInDoubt(ctx, t)
	if cut == k.Floor() {
		cut = 0
	}
	return cut, err
}

func (k *keeper) keepOverlooked() error {
	if !k.Earlier {
		return nil
	}
	wasClosed := k.ended.Settled.with(k.closed)
	for _, seq := range slices.Concat(k.ended.Overlooked, k.Overlooked(k.Sent)) {
		if saved, err := k.Get(seq); err == nil && k.ended.has(seq) && k.isReal(&saved) && !wasClosed.has(seq) {
			k.overlooked[seq] = true
		} else if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return nil
}

// recall finds the call that each unheard message follows, with what its sender has written since. It goes again, unless it is carried.
// Only a sure plea for another house begins another call. An address that follows a call here has been sent with that, and so waits for no other.
func (k *keeper) recall(ctx context.Context) error {
	var earliest time.Time
	for _, first := range k.unheard {
		if earliest.IsZero() || !first.Received.IsZero() && first.Received.Before(earliest) {
			earliest = first.Received
		}
	}
	if earliest.IsZero() {
		return nil
	}
	from, err := k.cutBefore(ctx, earliest.Add(-call.FollowFor))
	if err != nil {
		return err
	}
	sinceCall, houses := map[string][]uint64{}, map[string]string{}
	err = k.scanIn(k.ended, from, k.Head(), func(saved Saved) error {
		sender := saved.Report.Reporter
		first, isSought := k.unheard[sender]
		if !isSought || saved.Seq >= first.Seq || !k.isSent(saved.Seq) || first.Received.Sub(saved.Received) > call.FollowFor {
			return nil
		}
		had, sort, house := sinceCall[sender], k.Sort(&saved.Report), k.House(&saved.Report)
		switch isForAnotherHouse := sort == PlacedPlea && houses[sender] != "" && house != houses[sender]; {
		case isForAnotherHouse, sort >= Plea && had == nil:
			sinceCall[sender], houses[sender] = []uint64{saved.Seq}, house
		case had != nil && len(had) < mostRecalled:
			sinceCall[sender], houses[sender] = append(had, saved.Seq), cmp.Or(house, houses[sender])
		}
		return nil
	})
	for sender, first := range k.unheard {
		corrected, failure := k.correctedCall(first.Report.Corrects)
		if err = errors.Join(err, failure); corrected != nil {
			sinceCall[sender] = corrected
		}
		seqs := sinceCall[sender]
		if len(seqs) > 0 {
			delete(k.places, sender)
		}
		if len(seqs) == 0 || k.isSent(first.Seq) {
			continue
		}
		if k.callers[sender] = true; !k.kept[seqs[0]] {
			for _, seq := range seqs {
				k.recalled[seq] = true
			}
		}
	}
	return err
}

// correctedCall returns the versions that lead from a plea which the hubs had to the one with a seq, or nil.
func (k *keeper) correctedCall(seq uint64) (versions []uint64, _ error) {
	for seq != 0 && k.ended.has(seq) && len(versions) < mostRecalled {
		saved, err := k.Get(seq)
		if errors.Is(err, ErrNotFound) {
			break
		} else if err != nil {
			return nil, err
		}
		if versions = slices.Insert(versions, 0, seq); k.isSent(seq) && k.Sort(&saved.Report) >= Plea {
			return versions, nil
		}
		seq = saved.Report.Corrects
	}
	return nil, nil
}

// KeepsCalls reports whether the running operation has any of an earlier one's.
func (s *Store) KeepsCalls() bool { return s.scope().HasCalls }

// Owed returns the reports that must go to the hubs again, if their cursor has not passed a seq since the running operation began.
func (s *Store) Owed(cursor uint64) []uint64 {
	if now := s.scope(); cursor <= now.Sent {
		return slices.Concat(now.Overlooked, now.Recalled)
	}
	return nil
}
