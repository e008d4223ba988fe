package sim

import (
	"time"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/step/tally"
)

// The methods in this file make a disk a rounds.Log.

func (d *disk) CutAt(t time.Time) (uint64, error) { return d.cutAt(t), nil }

func (d *disk) Window(reader *tally.Reader, cuts ranking.Cuts) (*tally.Window, error) {
	return d.window(reader, cuts), nil
}

func (d *disk) Census(scope entries.Digest) *tally.Census {
	if d.censuses[scope] == nil {
		return nil
	}
	return tally.ReadCensus(wire.NewReader(d.censuses[scope]))
}

func (d *disk) KeepCensus(scope entries.Digest, census *tally.Census) {
	if d.censuses == nil {
		d.censuses = map[entries.Digest]wire.Writer{}
	}
	var w wire.Writer
	census.Write(&w)
	d.censuses[scope] = w
}
