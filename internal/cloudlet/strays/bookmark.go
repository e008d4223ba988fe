package strays

import (
	"encoding/json"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"crest/internal/base/durable"
	"crest/internal/model/report"
)

const keepEvery = 10 * time.Minute

// bookmark only saves work. Without one that fits the log, the whole log is read, and settled claims are posted once more.
type bookmark struct {
	Scanned uint64            `json:"scanned"`
	Hash    uint64            `json:"hash"`
	Open    []report.OriginID `json:"open"`
	// SentAway are the corrections of reports that the log lacks. An earlier release kept none, and left this nil.
	SentAway []report.OriginID `json:"sent_away"`
	Losses   uint64            `json:"losses,omitempty"`
	// GivenUp are the claims that wait for another board.
	GivenUp []report.OriginID `json:"given_up,omitempty"`
}

func (d *Desk) bookmarkFile() string { return filepath.Join(d.log.Dir(), "corrections.json") }

func (d *Desk) resume() {
	var b bookmark
	if data, err := os.ReadFile(d.bookmarkFile()); err != nil || json.Unmarshal(data, &b) != nil {
		return
	}
	if hash, err := d.log.Hash(b.Scanned); err != nil || hash != b.Hash || b.SentAway == nil {
		return
	}
	for _, id := range b.SentAway {
		saved, err := d.log.FindOrigin(id)
		if err != nil {
			return
		}
		for _, name := range targetOf(&saved.Report).Names() {
			d.sentAway[name] = id
		}
	}
	d.scanned, d.losses, d.retries = b.Scanned, b.Losses, b.GivenUp
	for _, id := range b.Open {
		d.claim(id)
		d.grown[id] = true
	}
}

// keep writes the bookmark, if that is due. No version may be noted as changed.
func (d *Desk) keep() {
	if time.Since(d.keptAt) < keepEvery {
		return
	}
	d.keptAt = time.Now()
	hash, err := d.log.Hash(d.scanned)
	if err == nil {
		sentAway := slices.AppendSeq([]report.OriginID{}, maps.Values(d.sentAway))
		givenUp := slices.AppendSeq(slices.Clone(d.retries), maps.Keys(d.givenUp))
		data, _ := json.Marshal(bookmark{d.scanned, hash, slices.Collect(maps.Keys(d.open)), sentAway, d.losses, givenUp}) // Its fields all have a text form.
		err = durable.WriteFile(d.bookmarkFile(), data)
	}
	if err != nil {
		slog.Warn("cannot note how far corrections have been followed, so the next start reads more of the log", "error", err)
	}
}
