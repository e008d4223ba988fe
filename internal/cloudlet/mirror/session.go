package mirror

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"crest/internal/base/dial"
	"crest/internal/base/wire"
	"crest/internal/cloudlet/store"
	"crest/internal/model/operation"
)

// dialPatience is ample for the site's own network.
const dialPatience = 2 * time.Second

// session is the cloudlet's end of a connection. It is not safe for concurrent use.
type session struct {
	conn  net.Conn
	close func()
	// held is the last report that the mirror is known to have, and commit the
	// last commit that it was sent whole.
	held, commit uint64
	// asked is when the last request was sent.
	asked time.Time
	// rulesOf is when the rules that the mirror is known to have were written.
	rulesOf time.Time
	// hasErased is what the mirror has said in this session.
	hasErased operation.Progress
}

// connect returns a session that ends with ctx, and the mirror's greeting.
func connect(ctx context.Context, address string, config *tls.Config, instance uint64) (*session, greeting, error) {
	conn, err := dial.TLS(ctx, address, config, dialPatience)
	if err != nil {
		return nil, greeting{}, err
	}
	raw := conn.(*tls.Conn).NetConn() // Closing TLS itself could wait for a hung mirror.
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	s := &session{conn: conn, close: func() { stop(); _ = raw.Close() }}
	var theirs greeting
	body, err := s.call(hello, encodeNumber(instance))
	if err == nil {
		theirs, err = decodeGreeting(body)
	}
	if err != nil {
		s.close()
		return nil, theirs, err
	}
	s.held = theirs.Head
	return s, theirs, nil
}

func (s *session) call(k kind, body []byte) ([]byte, error) {
	s.asked = time.Now()
	if err := writeFrame(s.conn, k, body); err != nil {
		return nil, err
	}
	k, body, err := readFrame(s.conn, func() { _ = s.conn.SetReadDeadline(time.Now().Add(stall)) })
	switch {
	case err != nil || k == done:
		return body, err
	case k == rival:
		return nil, errRival
	case k == failed:
		return nil, fmt.Errorf("the mirror says: %s", body)
	}
	return nil, wire.ErrMalformed
}

func (s *session) ping(inStep bool) error {
	var claim wire.Writer
	claim.Bool(inStep)
	_, err := s.call(ping, claim)
	return err
}

func (s *session) hash(seq uint64) (uint64, error) {
	body, err := s.call(hashAt, encodeNumber(seq))
	if err != nil {
		return 0, err
	}
	return decodeNumber(body)
}

func (s *session) read(after uint64) (*store.Extract, error) {
	body, err := s.call(read, encodeNumber(after))
	if err != nil {
		return nil, err
	}
	return store.DecodeExtract(body)
}

// fetch is a store.Fetch.
func (s *session) fetch(after uint64) (*store.Extract, error) {
	if after >= s.held {
		return nil, nil
	}
	return s.read(after)
}

// pull passes keep the mirror's log after a seq, each part once its photos are in log.
func (s *session) pull(log *store.Store, after uint64, keep func(*store.Extract) error) error {
	var shed uint64
	for {
		extract, err := s.read(after)
		if err != nil {
			return err
		}
		for _, photo := range extract.Photos() {
			if err := s.pullPhoto(log, photo); err != nil {
				return err
			}
		}
		if err := s.makeRoomFor(extract, log, &shed, keep); err != nil {
			return err
		}
		if _, last := extract.Completes(); last {
			return nil
		}
		after = extract.Through()
	}
}

// makeRoomFor keeps an extract. For as long as the disk is too full, it leaves photos to the mirror
// alone: those of the extract, and then the log's after the seq shed, which it moves on.
func (s *session) makeRoomFor(extract *store.Extract, log *store.Store, shed *uint64, keep func(*store.Extract) error) error {
	photos, err := extract.Photos(), keep(extract)
	for errors.Is(err, store.ErrDiskFull) && (len(photos) > 0 || *shed < log.Head()) {
		if len(photos) == 0 {
			*shed++
			photos, _ = log.Digests(*shed) // A damaged report keeps its photos.
			continue
		}
		if s.leaveToMirror(log, photos[0]) {
			err = keep(extract)
		}
		photos = photos[1:]
	}
	return err
}

// leaveToMirror drops a photo from log if the mirror has it whole, and reports whether it did.
func (s *session) leaveToMirror(log *store.Store, d store.Digest) bool {
	if !log.HasPhoto(d) {
		return false
	}
	data, err := s.call(getPhoto, d[:])
	return err == nil && sha256.Sum256(data) == d && log.DropPhoto(d) == nil
}

// pullPhoto fetches a photo, unless log has it whole or the mirror has lost it. One
// that there is no room for stays on the mirror alone, and is fetched when it is next wanted.
func (s *session) pullPhoto(log *store.Store, d store.Digest) error {
	if log.HasPhoto(d) {
		return nil
	}
	data, err := s.call(getPhoto, d[:])
	if len(data) == 0 {
		return err
	}
	err = log.KeepPhoto(data)
	if errors.Is(err, store.ErrNoRoomForPhotos) {
		slog.Error("there is no room for a photo, so only the mirror has it; free space", "photo", fmt.Sprintf("%x", d))
		return nil
	}
	return err
}

// push sends the next part of log, with its photos first.
func (s *session) push(log *store.Store) (*store.Extract, error) {
	extract, err := log.Export(s.held)
	if err != nil {
		return nil, err
	}
	if _, err := s.pushPhotos(log, extract.Photos()); err != nil {
		return nil, err
	}
	if _, err := s.call(write, extract.Encode()); err != nil {
		return nil, err
	}
	s.held = extract.Through()
	return extract, nil
}

// pushPhotos sends those that the mirror lacks and that are not lost, and reports whether it has all then.
func (s *session) pushPhotos(log *store.Store, photos []store.Digest) (all bool, err error) {
	all = true
	for _, photo := range photos {
		has, err := s.call(hasPhoto, photo[:])
		if err != nil {
			return false, err
		}
		if wire.NewReader(has).Bool() {
			continue
		}
		data, err := photoOrNothing(log, photo)
		if err != nil {
			return false, err
		}
		if data == nil {
			all = false
			log.TwinMissedPhoto()
		} else if _, err := s.call(putPhoto, data); err != nil {
			return false, err
		}
	}
	return all, nil
}
