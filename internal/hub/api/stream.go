package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/health"
	"crest/internal/model/ranking"
)

// stallLimit drops a reader that has stopped reading.
const stallLimit = 30 * time.Second

// news is what the streams of one audience are told at one moment.
type news struct {
	// status lacks the holder.
	status func() ([]byte, error)
	// ranking is nil before the first.
	ranking *streamedRanking
	lean    func() (*leanNews, error)
}

// streamedRanking is a ranking's event, by whether that is packed. Its pieces are to be sent in order.
type streamedRanking struct {
	etag  string
	event map[bool]func() [][]byte
}

// newStreamedRanking packs only the region's as tightly as can be. The districts are hundreds, and share most of their bytes.
func newStreamedRanking(b *body, district string) *streamedRanking {
	start, end := []byte("event: ranking\ndata: "), []byte("\n")
	plain := slices.Concat([][]byte{start}, b.plain, [][]byte{end})
	packed := sync.OnceValue(func() [][]byte {
		if district == "" {
			return [][]byte{deflate(tightCompressors, slices.Concat(plain...))}
		}
		return slices.Concat([][]byte{pack(start, true)}, b.deflated(), [][]byte{pack(end, true)})
	})
	return &streamedRanking{b.etag, map[bool]func() [][]byte{false: func() [][]byte { return plain }, true: packed}}
}

// after returns some earlier events, and then this one.
func (r *streamedRanking) after(events []byte, packed bool) []byte {
	return slices.Concat(append([][]byte{events}, r.event[packed]()...)...)
}

// newsNow has the ranking of a district, or of the region for "".
func (s *server) newsNow(reader access.Holder, district string, troubles []health.Trouble, fleet func() (*fleetNews, error)) (n *news, err error) {
	var part *ranking.Ranking
	latest := s.Ledger.Latest()
	if latest != nil {
		part, _ = s.partOf(latest, district) // A new district has no ranking yet.
	}
	n, summary := &news{}, s.summary(part, reader, troubles)
	var photos [][]string
	if part != nil {
		page := s.pageOf(latest, part, reader.Role.Redacted())
		photos = page.photos
		if n.ranking, err = page.streamed(); err != nil {
			return nil, err
		}
	}
	n.status = sync.OnceValues(func() ([]byte, error) { return json.Marshal(summary) })
	n.lean = sync.OnceValues(func() (*leanNews, error) { return s.leanNewsOf(summary, photos, s.gravestFor(reader), fleet) })
	return n, nil
}

// withHolder adds that member to a JSON object.
func withHolder(object []byte, holder access.Holder) []byte {
	own, _ := json.Marshal(holder) // it has only strings
	return fmt.Appendf(nil, `%s,"holder":%s}`, object[:len(object)-1], own)
}

// teller returns what to send a reader of some news, given what they have had.
type teller func(*news) ([]byte, error)

// wholeTeller sends a "status" each time, and a "ranking" whenever that or its photos have changed.
func wholeTeller(holder access.Holder) teller {
	var sent string
	return func(n *news) ([]byte, error) {
		status, err := n.status()
		if err != nil {
			return nil, err
		}
		events := fmt.Appendf(nil, "event: status\ndata: %s\n\n", withHolder(status, holder))
		if n.ranking != nil && n.ranking.etag != sent {
			events, sent = n.ranking.after(events, false), n.ranking.etag
		}
		return events, nil
	}
}

// stream sends server-sent events until its token is revoked.
func (s *server) stream(w http.ResponseWriter, r *http.Request) error {
	district, err := s.oneDistrictAskedFor(r)
	if err != nil {
		return err
	}
	work := func(c *cry) (*news, error) { return s.newsNow(holderOf(r), district, c.troubles(), c.fleet) }
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("X-Accel-Buffering", "no") // for proxies that would hold events back
	tell := wholeTeller(holderOf(r))
	if r.URL.Query().Has("lean") {
		if tell = leanTeller(holderOf(r), acceptsGzip(r)); acceptsGzip(r) {
			w.Header().Set("Content-Encoding", "gzip")
		}
	}
	if r.Method == http.MethodHead {
		return nil
	}
	defer s.listen()()
	control := http.NewResponseController(w)
	send := func(n *news, err error) (goesOn bool) {
		if s.checkToken(r) != nil || err != nil {
			return false
		}
		_ = control.SetWriteDeadline(time.Now().Add(stallLimit)) // not every writer has deadlines
		events, err := tell(n)
		_, writeErr := w.Write(events)
		return errors.Join(err, writeErr, control.Flush()) == nil
	}
	// The crier's last news may be a second old, so a stream begins with its own. It begins again if the crier has gone on meanwhile.
	var heard *cry
	for heard != s.crier.newest.Load() {
		if heard = s.crier.newest.Load(); !send(s.newsNow(holderOf(r), district, s.troubles(), heard.fleet)) {
			return nil
		}
	}
	for as := (audience{sightOf(r), district}); ; {
		select {
		case <-heard.outdated:
		case <-r.Context().Done():
			return nil
		}
		if heard = s.crier.newest.Load(); !send(heard.newsFor(as, work)) {
			return nil
		}
	}
}
