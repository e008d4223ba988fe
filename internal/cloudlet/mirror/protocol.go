package mirror

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"crest/internal/base/wire"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

// protocol names the version of everything below.
const protocol = "crest-mirror/3"

const (
	// heartbeat is the longest that a Keeper stays silent.
	heartbeat = 500 * time.Millisecond
	// lease is how long a silent cloudlet process keeps another from the mirror.
	lease = 3 * time.Second
	// stall is how long a connection may go without progress.
	stall = 10 * time.Second
)

// The cloudlet sends requests over TLS, and the mirror answers each before the
// next. Both are frames: a kind (1 byte), a length (4), and a body. Numbers in a
// body are varints.
type kind byte

const (
	// hello names the cloudlet's process, and gets a greeting.
	hello kind = iota + 1
	// ping gives 1 if the mirror has every report that was acknowledged, and else 0.
	// Its answer is empty, like those not named here.
	ping
	// hashAt gives a seq, and gets the log's hash there.
	hashAt
	// read gives a seq, and gets the store.Extract that follows it.
	read
	// write gives a store.Extract, whose photos were put before it.
	write
	// getPhoto gives a digest, and gets the photo, or nothing if it is lost.
	getPhoto
	// putPhoto gives a photo.
	putPhoto
	// rewind gives the seq after which the mirror drops its reports.
	rewind
	// hasPhoto gives a digest, and gets 1 if the mirror has that photo whole, and else 0.
	hasPhoto
	// rulesSum gets the hash of the mirror's RulesFile, getRules gets that or nothing, and putRules gives it.
	rulesSum
	getRules
	putRules

	// done answers a request.
	done
	// failed refuses one, with the cause as text.
	failed
	// rival refuses one because two processes claim to be the cloudlet.
	rival
)

const (
	maxBody = max(store.MaxExtractBytes, report.MaxPhotoBytes)
	// piece is how many bytes must move within each stall.
	piece = 256 << 10
)

var errRival = errors.New("two processes are running as this cloudlet; stop the clone, or give it an ID and a key of its own")

func writeFrame(conn net.Conn, k kind, body []byte) error {
	frame := append(binary.BigEndian.AppendUint32([]byte{byte(k)}, uint32(len(body))), body...)
	for len(frame) > 0 {
		_ = conn.SetWriteDeadline(time.Now().Add(stall)) // If the connection is closed, Write says so.
		n, err := conn.Write(frame[:min(len(frame), piece)])
		if err != nil {
			return err
		}
		frame = frame[n:]
	}
	return nil
}

// readFrame calls progress before it waits for each piece.
func readFrame(r io.Reader, progress func()) (kind, []byte, error) {
	var header [5]byte
	progress()
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, nil, err
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	if size > maxBody {
		return 0, nil, fmt.Errorf("a frame of %d bytes: %w", size, wire.ErrMalformed)
	}
	body := make([]byte, size)
	for rest := body; len(rest) > 0; {
		progress()
		n, err := io.ReadFull(r, rest[:min(len(rest), piece)])
		if err != nil {
			return 0, nil, err
		}
		rest = rest[n:]
	}
	return kind(header[0]), body, nil
}

func encodeNumber(n uint64) []byte { return binary.AppendUvarint(nil, n) }

func decodeNumber(body []byte) (uint64, error) {
	r := wire.NewReader(body)
	n := r.Uint()
	return n, r.End()
}

// greeting is how far the mirror's copy has come, and for how long the cloudlet
// may have been acknowledging reports without its knowledge.
type greeting struct {
	store.Position
	blind time.Duration
}

func (g *greeting) numbers() []*uint64 {
	return []*uint64{&g.LogID, &g.Head, &g.Commit, &g.Reach, &g.Counted, &g.Voids}
}

func (g greeting) encode() []byte {
	var w wire.Writer
	for _, n := range g.numbers() {
		w.Uint(*n)
	}
	w.Bool(g.Blank)
	w.Uint(uint64(g.blind))
	return w
}

func decodeGreeting(body []byte) (g greeting, err error) {
	r := wire.NewReader(body)
	for _, n := range g.numbers() {
		*n = r.Uint()
	}
	g.Blank, g.blind = r.Bool(), time.Duration(min(r.Uint(), uint64(unknown)))
	return g, r.End()
}
