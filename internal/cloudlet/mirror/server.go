package mirror

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/sleep"
	"crest/internal/base/wire"
	"crest/internal/cloudlet/clock"
	"crest/internal/cloudlet/outbox"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
)

// Server holds the copy of one cloudlet's log, and serves one process at a time.
type Server struct {
	log   *store.Store
	tls   *tls.Config
	watch *watch
	// follower is set if tls offers releaseProtocol.
	follower *follower

	// working is held during a request, so that one from a replaced connection
	// cannot follow the hello of its successor.
	working sync.Mutex

	mu sync.Mutex
	// owner is the connection being served, instance its process, and heard its last sign of life.
	owner    net.Conn
	instance uint64
	heard    time.Time
	// contested is when another process last asked while the owner was alive.
	contested time.Time
	outbox    *outbox.Box
}

// NewServer serves log, which was opened as a copy, to the holder of cloudletKey.
func NewServer(log *store.Store, keyFile, cloudletKey string) (*Server, error) {
	config, err := link.PairTLS(keyFile, cloudletKey, protocol)
	if err != nil {
		return nil, err
	}
	config.NextProtos = append(config.NextProtos, outboxProtocol)
	return &Server{log: log, tls: config, watch: newWatch(log.Dir(), clock.Local(), log.Head)}, nil
}

// Serve answers the cloudlet until ctx ends, and closes the listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	tasks.Go(func() { s.log.Mend(ctx) })
	tasks.Go(func() { s.keepErasing(ctx) })
	tasks.Go(func() { s.log.Scrub(ctx) })
	tasks.Go(func() { s.watch.run(ctx) })
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			sleep.For(ctx, longestPause) // Such as for want of file descriptors.
			continue
		}
		tasks.Go(func() {
			defer raw.Close()
			defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
			conn := tls.Server(raw, s.tls)
			_ = raw.SetDeadline(time.Now().Add(stall)) // If the connection is closed, the read says so.
			if conn.Handshake() == nil && conn.ConnectionState().NegotiatedProtocol == releaseProtocol {
				if err := s.follower.take(conn); err != nil {
					slog.Warn("cannot take a release from the cloudlet", "error", err)
				}
				return
			}
			if conn.ConnectionState().NegotiatedProtocol == outboxProtocol {
				s.keepOutbox(conn)
				return
			}
			err := s.converse(ctx, raw, conn)
			s.release(raw, err)
			slog.Info("connection ended", "from", raw.RemoteAddr(), "cause", err, "saved", s.log.Head())
		})
	}
}

// Linked reports whether the cloudlet has been heard lately.
func (s *Server) Linked() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ownerAlive()
}

func (s *Server) ownerAlive() bool { return s.owner != nil && time.Since(s.heard) < lease }

func (s *Server) converse(ctx context.Context, raw, conn net.Conn) error {
	for answered := time.Duration(0); ; {
		k, body, err := readFrame(conn, func() { s.hear(raw) })
		if err != nil {
			return err
		}
		if k == hello {
			err = s.claim(raw, body)
			_ = raw.SetDeadline(time.Time{}) // A cloudlet is silent during a repair. TCP notices a dead one.
		}
		if err == nil {
			body, err = s.answerOwner(ctx, raw, k, body, answered)
		}
		answered = s.watch.machine.Uptime()
		if err := reply(conn, body, err); err != nil {
			return err
		}
		// An owner that is told of a rival stays, and asks again.
		if err != nil && (k != ping || !errors.Is(err, errRival)) {
			return err
		}
	}
}

func reply(conn net.Conn, body []byte, refusal error) error {
	switch {
	case errors.Is(refusal, errRival):
		return writeFrame(conn, rival, nil)
	case refusal != nil:
		return writeFrame(conn, failed, []byte(refusal.Error()))
	}
	return writeFrame(conn, done, body)
}

// claim makes conn the owner, unless another process is alive.
func (s *Server) claim(conn net.Conn, body []byte) error {
	instance, err := decodeNumber(body)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if instance != s.instance {
		if s.ownerAlive() {
			s.contested = time.Now()
			return errRival
		}
		s.contested = time.Time{}
	}
	if s.owner != nil && s.owner != conn {
		_ = s.owner.Close()
	}
	s.owner, s.instance, s.heard = conn, instance, time.Now()
	return nil
}

func (s *Server) hear(conn net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owner == conn {
		s.heard = time.Now()
	}
}

// release follows the end of a connection, for the given cause.
func (s *Server) release(conn net.Conn, cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owner != conn {
		return
	}
	s.owner = nil
	hangUps := []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.EPIPE}
	if slices.ContainsFunc(hangUps, func(hangUp error) bool { return errors.Is(cause, hangUp) }) {
		s.watch.hungUp()
	}
}

// answerOwner answers a request that was sent after the given uptime.
func (s *Server) answerOwner(ctx context.Context, conn net.Conn, k kind, body []byte, after time.Duration) ([]byte, error) {
	s.working.Lock()
	defer s.working.Unlock()
	s.mu.Lock()
	owner, contested := s.owner, time.Since(s.contested) < lease
	s.mu.Unlock()
	switch {
	case owner != conn:
		return nil, errors.New("the connection has not said hello, or has been replaced")
	case k == hello:
		blind := s.watch.greeted()
		// Suspend waits for the writer, which settles any commit that failed.
		err := s.log.Suspend(ctx, store.Paused)
		position, _ := s.log.Position()
		return greeting{position, blind}.encode(), err
	case k == ping && contested:
		s.watch.claim(false, after)
		return nil, errRival
	case k == ping:
		s.watch.claim(wire.NewReader(body).Bool(), after)
		return nil, nil
	}
	return answer(ctx, s.log, k, body)
}

func answer(ctx context.Context, log *store.Store, k kind, body []byte) ([]byte, error) {
	switch k {
	case write:
		extract, err := store.DecodeExtract(body)
		if err != nil {
			return nil, err
		}
		return nil, log.Adopt(ctx, extract)
	case rulesSum:
		return encodeNumber(xxhash.Sum64(readRules(log))), nil
	case getRules:
		return readRules(log), nil
	case putRules:
		writeRules(log, body)
		return nil, nil
	case putPhoto:
		return nil, log.KeepPhoto(body)
	case getPhoto, hasPhoto:
		if len(body) != len(store.Digest{}) {
			return nil, wire.ErrMalformed
		}
		if k == hasPhoto {
			var has wire.Writer
			has.Bool(log.HasPhoto(store.Digest(body)))
			return has, nil
		}
		return photoOrNothing(log, store.Digest(body))
	}
	seq, err := decodeNumber(body)
	if err != nil {
		return nil, err
	}
	return answerAt(ctx, log, k, seq)
}

func answerAt(ctx context.Context, log *store.Store, k kind, seq uint64) ([]byte, error) {
	switch k {
	case hashAt:
		hash, err := log.Hash(seq)
		return encodeNumber(hash), err
	case read:
		extract, err := log.Export(seq)
		if err != nil {
			return nil, err
		}
		return extract.Encode(), nil
	case rewind:
		return nil, log.Rewind(ctx, seq, 0)
	}
	return nil, fmt.Errorf("a request of kind %d: %w", k, wire.ErrMalformed)
}

// photoOrNothing lets a report travel without a photo that is known to be lost. After
// any other error the photo may still be there, and the report must wait for it.
func photoOrNothing(log *store.Store, d store.Digest) ([]byte, error) {
	data, err := log.PhotoFile(d)
	if store.PhotoLost(err) {
		slog.Error("a photo is missing or damaged; check the disk", "photo", fmt.Sprintf("%x", d), "error", err)
		return nil, nil
	}
	return data, err
}
