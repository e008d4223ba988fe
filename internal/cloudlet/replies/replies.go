// Package replies keeps what a cloudlet can tell its callers: that a call has left, that
// a commander has seen it, the answers to it, and the notice for the form.
//
// All of it is a copy of what the hubs have. So the file is a plain list of posts, each with its checksum.
// Whatever follows damage is dropped, and the hubs send it again, since each post says how far it reaches.
package replies

import (
	"context"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

const fileName = "replies"

// What a record of the file is.
const (
	fromHubs = iota
	// fromGuest is a post whose Held and notice mean nothing.
	fromGuest
	// leftStation is a post whose replies only name calls that the hubs have.
	leftStation
)

// Answer is a commander's words for the sender of some reports. Its Key is the same on every delivery.
type Answer = call.Reply

// Status is what has become of a call.
type Status struct {
	// Left means that the hubs have it, and Seen that a commander has acted on it.
	Left, Seen bool
	Answers    []Answer
}

// Box is one cloudlet's replies. It is safe for concurrent use.
type Box struct {
	path string

	// writing guards size, which is how much of the file is sound, and what it lacks. No reader waits for the disk.
	writing   sync.Mutex
	size      int64
	unwritten wire.Writer

	mu            sync.Mutex
	held          call.Held
	notice        *call.Notice
	left, seen    originSet
	answers       []Answer
	byOrigin      map[report.OriginID][]int
	byKey, texted map[uint64]bool
	changed       chan struct{}
	// ended has only answers, which never change.
	ended map[operation.ID]*Box
}

// originSet has a word for each 64 counters of a boot.
type originSet map[report.OriginID]uint64

func wordOf(id report.OriginID) (word report.OriginID, bit uint64) {
	return report.OriginID{Producer: id.Producer, Boot: id.Boot, Counter: id.Counter / 64}, 1 << (id.Counter % 64)
}

func (s originSet) has(id report.OriginID) bool {
	word, bit := wordOf(id)
	return s[word]&bit != 0
}

func (s originSet) add(ids []report.OriginID) {
	for _, id := range ids {
		word, bit := wordOf(id)
		s[word] |= bit
	}
}

// Open reads as much of the files in dir as it can.
func Open(dir string) *Box {
	b := openFile(filepath.Join(dir, fileName))
	b.ended = openEnded(dir)
	return b
}

func openFile(path string) *Box {
	b := &Box{
		path: path, left: originSet{}, seen: originSet{},
		byOrigin: map[report.OriginID][]int{}, byKey: map[uint64]bool{}, texted: map[uint64]bool{}, changed: make(chan struct{}),
	}
	data, err := os.ReadFile(b.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("cannot read the replies to callers, so the hubs will send them again", "error", err)
	}
	for r := wire.NewReader(data); r.More(); {
		content, sum := r.Bytes(), r.Fixed32()
		if r.Err() != nil || len(content) == 0 || sum != crc32.ChecksumIEEE(content) {
			break
		}
		post, err := call.DecodePost(content[1:])
		if err != nil {
			break
		}
		b.apply(content[0], post)
		b.size += int64(len(recordOf(content[0], post)))
	}
	return b
}

func recordOf(kind byte, post *call.Post) (w wire.Writer) {
	content := append([]byte{kind}, post.Encode()...)
	w.Bytes(content)
	w.Fixed32(crc32.ChecksumIEEE(content))
	return w
}

func (b *Box) apply(kind byte, post *call.Post) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if kind == fromHubs {
		if b.held = post.Held; post.Notice != nil {
			b.notice = post.Notice
		}
	}
	for _, answer := range post.Texted {
		b.texted[answer] = true
	}
	for _, reply := range post.Replies {
		if hubsHaveTheCall := kind != fromGuest && reply.Text == ""; hubsHaveTheCall { // An answer may have come home ahead of its call.
			b.left.add(reply.To)
		}
		if kind != leftStation {
			b.seen.add(reply.To)
		}
		if reply.Text != "" && !b.byKey[reply.Key] {
			b.addAnswer(reply)
		}
	}
}

func (b *Box) addAnswer(answer Answer) {
	for _, origin := range answer.To {
		b.byOrigin[origin] = append(b.byOrigin[origin], len(b.answers))
	}
	b.answers, b.byKey[answer.Key] = append(b.answers, answer), true
	close(b.changed)
	b.changed = make(chan struct{})
}

// keep shows a post at once. If the disk does not take it, it is written with the next.
func (b *Box) keep(kind byte, post *call.Post) {
	b.writing.Lock()
	defer b.writing.Unlock()
	b.apply(kind, post)
	b.unwritten = append(b.unwritten, recordOf(kind, post)...)
	if err := b.write(); err != nil {
		slog.Warn("cannot save the replies to callers; after a restart the hubs will send them again", "error", err)
	} else {
		b.size, b.unwritten = b.size+int64(len(b.unwritten)), nil
	}
}

func (b *Box) write() error {
	f, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err = f.Truncate(b.size); err == nil {
		_, err = f.WriteAt(b.unwritten, b.size)
	}
	return errors.Join(err, f.Sync(), f.Close())
}

// Take is the dispatch.Handler for the hubs' dispatch.Replies.
func (b *Box) Take(_ context.Context, question []byte) ([]byte, error) {
	if len(question) == 0 {
		b.mu.Lock()
		defer b.mu.Unlock()
		return (&call.Post{Held: b.held}).Encode(), nil
	}
	return b.take(fromHubs, question)
}

// Guest returns that handler for a node that stands in for the hubs. Such a node sends all its replies again on each link.
func (b *Box) Guest() dispatch.Handler {
	return func(_ context.Context, question []byte) ([]byte, error) {
		if len(question) == 0 {
			return new(call.Post).Encode(), nil
		}
		return b.take(fromGuest, question)
	}
}

func (b *Box) take(kind byte, question []byte) ([]byte, error) {
	post, err := call.DecodePost(question)
	if err != nil {
		return nil, err
	}
	b.keep(kind, post)
	return (&call.Post{Held: post.Held}).Encode(), nil
}

// NoteLeft keeps the word that the hubs have a call, so that a sender who has read it does not read otherwise after a restart.
func (b *Box) NoteLeft(origin report.OriginID) {
	b.keep(leftStation, &call.Post{Replies: []call.Reply{{To: []report.OriginID{origin}}}})
}

// StatusOf gives that of a report's newest words, with the answers to any of its versions, the newest first.
func (b *Box) StatusOf(newest report.OriginID, versions []report.OriginID) Status {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := Status{Left: b.left.has(newest), Seen: b.seen.has(newest)}
	s.Answers = b.withAnswersTo(nil, versions)
	for _, ended := range b.ended {
		if s.Answers = ended.withAnswersTo(s.Answers, versions); ended.seen.has(newest) {
			s.Left, s.Seen = true, true
		}
	}
	slices.SortStableFunc(s.Answers, func(a, b Answer) int { return b.At.Compare(a.At) })
	return s
}

// withAnswersTo adds those that a list lacks, the newest first.
func (b *Box) withAnswersTo(answers []Answer, versions []report.OriginID) []Answer {
	var places []int
	for _, origin := range versions {
		places = append(places, b.byOrigin[origin]...)
	}
	slices.Sort(places)
	for _, i := range slices.Backward(places) {
		if !slices.ContainsFunc(answers, func(a Answer) bool { return a.Key == b.answers[i].Key }) {
			answers = append(answers, b.answers[i])
		}
	}
	return answers
}

// AnswersAfter returns all but the first n that have come, the n for the next call, and a channel that is closed when there are more.
// The count starts again if the file is lost, so a reader that must act only once goes by their keys.
func (b *Box) AnswersAfter(n uint64) (answers []Answer, next uint64, changed <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	next = uint64(len(b.answers))
	return slices.Clone(b.answers[min(n, next):]), next, b.changed
}

// WasTexted reports whether the hubs have said that a gateway has taken an answer.
func (b *Box) WasTexted(answer uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.texted[answer]
}

// Notice returns the one that stands at a time, or nil.
func (b *Box) Notice(now time.Time) *call.Notice {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.notice == nil || b.notice.Text == "" || !now.Before(b.notice.Until) {
		return nil
	}
	return b.notice
}
