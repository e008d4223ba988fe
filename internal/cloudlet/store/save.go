package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/report"
)

// Submission is a report to save, with its photos.
type Submission struct {
	// A Report that has an Origin keeps it. It is a repeat if the log has that origin, and
	// is never a conflict. It gets ErrPaused unless it can have a seq at once.
	Report *report.Report
	Photos []*Upload
	// Kept are photos of a saved report, which come first in this one.
	Kept []Digest
}

func (sub Submission) digests() []Digest {
	digests := slices.Clone(sub.Kept)
	for _, u := range sub.Photos {
		digests = append(digests, u.digest)
	}
	return digests
}

// Result is what became of a Submission.
type Result struct {
	Seq    uint64
	Origin report.OriginID
	// Repeated means that the same report had been saved before, as Seq.
	Repeated bool
	// Held means that the report is durable but has no seq, as the log is Holding or cannot number those before it.
	Held bool
	// Stray means that it is a correction, and that the log lacks the report which it names.
	Stray bool
	// Mirrored means that the log's copy has the report too.
	Mirrored bool
	Err      error
}

// Save returns once r and its photos are durable. A report with the reporter and
// id of a saved one is a repeat, or ErrConflict if it differs. After any other
// error the report may or may not be saved, and a retry with an id is safe.
func (s *Store) Save(ctx context.Context, r *report.Report, photos [][]byte) (seq uint64, repeated bool, err error) {
	submission := Submission{Report: r}
	for _, photo := range photos {
		u, err := s.Receive(bytes.NewReader(photo))
		if err != nil {
			return 0, false, err
		}
		defer u.Discard()
		submission.Photos = append(submission.Photos, u)
	}
	result := s.SaveAll(ctx, []Submission{submission})[0]
	return result.Seq, result.Repeated, result.Err
}

// SaveAll is Save for many reports, in order and in one commit.
func (s *Store) SaveAll(ctx context.Context, submissions []Submission) []Result {
	rewinds, missed := s.rewinds.Load(), s.twin.missedPhotos.Load()
	results := s.saveHere(ctx, submissions)
	// Repeats wait too, since the first answer may still be waiting.
	if s.role != mirrored || !slices.ContainsFunc(results, func(r Result) bool { return r.Seq != 0 }) {
		return results
	}
	head := s.Head()
	if s.awaitTwin() && rewinds == s.rewinds.Load() {
		for i, r := range results {
			photosWentAlong := !r.Repeated && missed == s.twin.missedPhotos.Load()
			results[i].Mirrored = r.Seq != 0 && (photosWentAlong || s.awaitTwinPhotos(submissions[i].digests()))
		}
	}
	if err := s.acknowledge(head); err != nil {
		return slices.Repeat([]Result{{Err: err}}, len(submissions))
	}
	return results
}

func (s *Store) saveHere(ctx context.Context, submissions []Submission) []Result {
	req := &request{done: make(chan struct{})}
	results := make([]Result, len(submissions))
	for i, sub := range submissions {
		p := pending{key: retryKeyOf(sub.Report), origin: sub.Report.Origin.ID, result: &results[i]}
		if !p.origin.IsZero() {
			sub.Report = unnumbered(*sub.Report)
		}
		p.content = encodeContent(sub.Report, sub.digests())
		p.unlocated = sub.Report.PhotoLocation == nil && slices.ContainsFunc(sub.Photos, func(u *Upload) bool { return !u.Spooled() })
		if len(sub.Photos) > 0 {
			// Looking first keeps a retry or a conflict from writing photos.
			if s.term.Load().mode == Numbering && p.origin.IsZero() {
				results[i] = s.findOriginal(p)
				if results[i].Repeated {
					s.replaceLost(sub.Photos)
				}
				if results[i] != (Result{}) {
					continue
				}
			}
			if results[i].Err = s.keepPhotos(sub.Photos); results[i].Err != nil {
				continue
			}
		}
		req.reports = append(req.reports, p)
	}
	if len(req.reports) == 0 {
		return results
	}
	if err := s.submit(ctx, req); errors.Is(err, ErrStalled) {
		return slices.Repeat([]Result{{Err: err}}, len(submissions))
	} else if err != nil {
		fail(req.reports, err)
	}
	return results
}

// pending is an encoded report on its way to the log.
type pending struct {
	key     retryKey
	content []byte
	result  *Result
	// unlocated means that its photos could not be read, and might have given it a position.
	unlocated bool
	// origin is set if it has been acknowledged before, here or elsewhere, and so cannot be refused.
	origin report.OriginID
	// held is set if it has waited outside the log.
	held *arrival
}

// pendingOf takes content that has passed its checksum.
func pendingOf(content []byte) pending {
	r, _, _ := decodeContent(content)
	return pending{key: retryKeyOf(&r), origin: r.Origin.ID, content: content, result: new(Result)}
}

// alias returns p as it is saved if it was acknowledged before its id was found
// to belong to another report.
func (p pending) alias() pending {
	r, photos, _ := decodeContent(p.content) // It was encoded here, or has passed its checksum.
	said := new(r.Words())
	said.CorrectsID = r.CorrectsID
	renamed := pendingOf(withIDSuffix(p.content, xxhash.Sum64(encodeContent(said, photos))))
	p.key, p.content = renamed.key, renamed.content
	return p
}

func sizeOf(reports []pending) (size int) {
	for _, p := range reports {
		size += len(p.content)
	}
	return size
}

func fail(reports []pending, err error) {
	for _, p := range reports {
		*p.result = Result{Err: err}
	}
}

// findOriginal judges p against the durable log. It returns zero if p is new there.
func (s *Store) findOriginal(p pending) Result {
	result := s.findByKey(p)
	if errors.Is(result.Err, ErrConflict) {
		if aliased := s.findByKey(p.alias()); aliased.Repeated {
			return aliased
		}
	}
	return result
}

func (s *Store) findByKey(p pending) Result {
	seq, err := s.findShown(p.key)
	// A report past the head is not known to be durable yet.
	if err != nil || seq == 0 || seq > s.Head() {
		return Result{Err: s.notice(err)}
	}
	original, err := s.record(seq)
	if err != nil {
		return Result{Err: err}
	}
	return s.repeatOf(p, seq, original.content)
}

// repeatOf judges p against the report that has its key, and that seq or none.
func (s *Store) repeatOf(p pending, seq uint64, content []byte) Result {
	sent, photos, _ := decodeContent(p.content) // Each was encoded here, or has passed its checksum.
	saved, savedPhotos, _ := decodeContent(content)
	if forgiveFormat(&sent, &saved, len(photos)); p.unlocated {
		sent.PhotoLocation = saved.PhotoLocation
	}
	if !sameTarget(&sent, &saved) || !bytes.Equal(encodeContent(new(sent.Words()), photos), encodeContent(new(saved.Words()), savedPhotos)) {
		return Result{Err: ErrConflict}
	}
	return Result{Seq: seq, Origin: s.view().identify(saved.Origin.ID), Repeated: true}
}

// Compare returns the seq of r if it is in the log with whatever photos, or ErrNotFound or ErrConflict.
func (s *Store) Compare(r *report.Report) (uint64, error) {
	_, photos, err := s.FindWithPhotos(r.Reporter, r.ID)
	if err != nil {
		return 0, err
	}
	p := pendingOf(encodeContent(r, photos))
	p.unlocated = r.PhotoLocation == nil && len(photos) > 0
	if known := s.findOriginal(p); known != (Result{}) {
		return known.Seq, known.Err
	}
	return 0, ErrPaused // It is held, and about to get a seq.
}
