package gallery

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"

	"crest/internal/base/boltfile"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/photo"
	"crest/internal/step/catalog"
)

// importPart is how many items one commit imports.
const importPart = 2000

// oldGallery is what an earlier release kept in gallery.db, of format 1 or 2.
// Its bytes go into files when it is read. Its records have no reports, so they
// go into the ledger pinned to their events, and backfills then fetch the reports.
type oldGallery struct {
	path  string
	items []*ledger.Item
	last  ledger.Import
}

type oldOffer struct {
	photo.Offer
	Holder string `json:"holder"`
}

type oldEvent struct {
	id      uint64
	Shots   []photo.Shot `json:"shots"`
	Samples []Sample     `json:"samples"`
	Texts   []string     `json:"texts"` // of format 1
	Origins []oldOffer   `json:"origins"`
	Ranked  int64        `json:"ranked"`
	// Eras are what it showed before each of its merges and splits.
	Eras []oldEra `json:"eras"`
}

type oldEra struct {
	Through int64        `json:"through"`
	Shots   []photo.Shot `json:"shots"`
}

type oldRequest struct {
	Origin oldOffer `json:"origin"`
	Asked  int64    `json:"asked"`
	photo.Sheet
	Received int `json:"received"`
}

// readOld returns nil if there is no such file.
func readOld(dir string, f *files, hubLedger *ledger.Ledger) (*oldGallery, error) {
	old := &oldGallery{path: filepath.Join(dir, "gallery.db")}
	if _, err := os.Stat(old.path); errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, nil
	}
	old.last.Steps, _ = hubLedger.StepsHeader()
	db, err := boltfile.Open(old.path, true)
	if err == nil {
		err = errors.Join(db.View(func(tx *bolt.Tx) error { return old.read(tx, f, hubLedger.Changes(0)) }), db.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; stop any other hub that uses it, or delete it to go without the earlier photos", old.path, err)
	}
	return old, nil
}

func (old *oldGallery) read(tx *bolt.Tx, f *files, changes []ranking.Change) error {
	each := func(bucket string, fn func(key, value []byte) error) error {
		if b := tx.Bucket([]byte(bucket)); b != nil {
			return b.ForEach(fn)
		}
		return nil
	}
	var events []oldEvent
	sums := map[photo.ID]photo.ID{}
	err := errors.Join(
		each("previews", func(key, value []byte) error { return f.write(photo.ID(key), 0, value) }),
		each("events", func(key, value []byte) error {
			events = append(events, oldEvent{id: binary.BigEndian.Uint64(key)})
			return json.Unmarshal(value, &events[len(events)-1])
		}),
		each("fulls", func(_, value []byte) error {
			var r oldRequest
			err := json.Unmarshal(value, &r)
			sums[r.Origin.ID] = r.Sum
			old.last.Requests = append(old.last.Requests, ledger.FullRequest{
				Photo: r.Origin.ID, At: time.UnixMilli(r.Asked).UTC(), Sheet: r.Sheet, Arrived: r.Size > 0 && r.Received == r.Size})
			return err
		}),
		each("slices", func(key, value []byte) error {
			id := photo.ID(key)
			return f.write(sums[id], int(binary.BigEndian.Uint32(key[len(id):])), value)
		}),
	)
	lastSplit := map[string]int64{}
	for _, c := range changes {
		for _, id := range c.From {
			if c.Type == ranking.Split && slices.Contains(c.To, id) {
				lastSplit[id] = c.Epoch
			}
		}
	}
	slices.SortStableFunc(events, func(a, b oldEvent) int { return cmp.Compare(a.Ranked, b.Ranked) })
	for _, e := range events {
		old.pin(e, lastSplit[catalog.ID(e.id).String()], f)
	}
	return err
}

func (old *oldGallery) pin(e oldEvent, lastSplit int64, f *files) {
	pin := ledger.Pin{Event: e.id, Through: -1}
	for _, era := range append(e.Eras, oldEra{math.MaxInt64, e.Shots}) {
		pin.From, pin.Through = pin.Through+1, era.Through
		if era.Through == math.MaxInt64 && pin.From < lastSplit {
			pin.Through = lastSplit - 1 // the record missed that split
		}
		for _, shot := range era.Shots {
			var origin oldOffer
			if i := slices.IndexFunc(e.Origins, func(o oldOffer) bool { return o.ID == shot.ID }); i >= 0 {
				origin = e.Origins[i]
			}
			if origin.Shot, origin.Size = shot, f.size(shot.ID); origin.Size > 0 {
				old.items = append(old.items, &ledger.Item{Cloudlet: origin.Holder, Photo: &origin.Offer, Pin: pin})
			}
		}
	}
	for _, text := range e.Texts {
		e.Samples = append(e.Samples, Sample{Text: text})
	}
	for _, s := range e.Samples {
		saved := photo.Report{Content: report.Report{Text: s.Text, Reporter: s.Reporter}}
		old.items = append(old.items, &ledger.Item{Cloudlet: s.Cloudlet, Report: saved, Pin: pin})
	}
}

// importOld leaves a failure to the next leader.
func (g *Gallery) importOld() {
	old := g.old.Load()
	if old == nil {
		return
	}
	var err error
	for part := range slices.Chunk(old.items, importPart) {
		if err == nil {
			err = g.ledger.ImportItems(part, ledger.Import{Steps: old.last.Steps})
		}
	}
	if old.last.Last = true; err == nil {
		err = g.ledger.ImportItems(nil, old.last)
	}
	if err != nil {
		slog.Warn("cannot import the earlier release's photos yet", "error", err)
		return
	}
	g.dropOld(old)
}

func (g *Gallery) dropOld(old *oldGallery) {
	if g.old.CompareAndSwap(old, nil) {
		_ = os.Remove(old.path) // if it stays, it is read and passed over at the next start
	}
}
