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
	Seq uint64
	// Repeated means that the same report had been saved before, as Seq.
	Repeated bool
	// Held means that the report is durable but has no seq, as the log is Holding.
	Held bool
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
	if slices.ContainsFunc(results, func(r Result) bool { return r.Seq != 0 }) && s.awaitTwin() && rewinds == s.rewinds.Load() {
		for i, r := range results {
			photosWentAlong := !r.Repeated && missed == s.twin.missedPhotos.Load()
			results[i].Mirrored = r.Seq != 0 && (photosWentAlong || s.awaitTwinPhotos(submissions[i].digests()))
		}
	}
	return results
}

func (s *Store) saveHere(ctx context.Context, submissions []Submission) []Result {
	req := &request{done: make(chan struct{})}
	results := make([]Result, len(submissions))
	for i, sub := range submissions {
		p := newPending(sub.Report, encodeContent(sub.Report, sub.digests()), &results[i])
		if len(sub.Photos) > 0 {
			// Looking first keeps a retry or a conflict from writing photos.
			if s.term.Load().mode == Numbering {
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
	if err := send(ctx, s, s.saves, req); err != nil {
		fail(req.reports, err)
		return results
	}
	<-req.done
	return results
}

// pending is an encoded report on its way to the log.
type pending struct {
	// corrects is the key of the report that this one replaces, or zero.
	key, corrects retryKey
	content       []byte
	result        *Result
}

func newPending(r *report.Report, content []byte, result *Result) pending {
	return pending{retryKeyOf(r), retryKeyOf(&report.Report{ID: r.CorrectsID, Reporter: r.Reporter}), content, result}
}

// pendingOf takes content that has passed its checksum.
func pendingOf(content []byte) pending {
	r, _, _ := decodeContent(content)
	return newPending(&r, content, new(Result))
}

// alias returns p as it is saved if it was acknowledged before its id was found
// to belong to another report.
func (p pending) alias() pending { return pendingOf(withIDSuffix(p.content, xxhash.Sum64(p.content))) }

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
	if p.key == (retryKey{}) {
		return Result{}
	}
	seq, err := s.retries.find(s.disk, p.key)
	// A report past the head is not known to be durable yet.
	if err != nil || seq == 0 || seq > s.Head() {
		return Result{Err: s.notice(err)}
	}
	original, err := s.record(seq)
	if err != nil {
		return Result{Err: err}
	}
	return p.repeatOf(seq, original.content)
}

func (p pending) repeatOf(seq uint64, content []byte) Result {
	if !bytes.Equal(p.content, content) && !bytes.Equal(asSent(p.content), asSent(content)) {
		return Result{Err: ErrConflict}
	}
	return Result{Seq: seq, Repeated: true}
}
