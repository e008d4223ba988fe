package trail

import (
	"fmt"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// Packed is a trail as a state holds it, at about 25 bytes a report. Each report is:
//
//	its key, in four bytes
//	its event, whether it is shown, the number of those that it is led to, and each of them
//	its first epoch, less that of the report before
//	the index of its reading; a new one follows, as a vocabulary, a flag and a site
//	its features as they travel on a link, with their length, which may be zero
type Packed []byte

// Pack encodes the trail. It leaves out the features that were just read by another vocabulary than v.
func (t Trail) Pack(v *rules.Vocabulary) Packed {
	type reading struct {
		vocabulary uint32
		sited      bool
		site       geo.Point
	}
	var w, code wire.Writer
	var epoch int64
	readings, version := map[reading]int{}, VersionOf(v.Version)
	for _, r := range t {
		w.Fixed32(uint32(r.Key))
		w.Uint(uint64(r.Event))
		w.Bool(r.Shown)
		w.Len(len(r.Led))
		for _, id := range r.Led {
			w.Uint(uint64(id))
		}
		w.Int(r.From - epoch)
		epoch = r.From

		by := reading{vocabulary: r.Vocabulary, sited: r.Site != nil}
		if by.sited {
			by.site = *r.Site
		}
		if i, known := readings[by]; known {
			w.Len(i)
		} else {
			w.Len(len(readings))
			readings[by] = len(readings)
			w.Fixed32(by.vocabulary)
			w.Bool(by.sited)
			w.Int(int64(by.site.Lat))
			w.Int(int64(by.site.Lon))
		}

		if r.code == nil && r.Features != nil && r.Vocabulary == version {
			code = code[:0]
			feature.ExtractorOf(v).Encode(&code, r.Features, r.Site)
			r.code = code
		}
		w.Bytes(r.code)
	}
	return Packed(w)
}

// Unpack returns the reports whose first epoch is since or later. Only those that were read by v have features.
func (p Packed) Unpack(v *rules.Vocabulary, since int64) (t Trail, _ error) {
	var readings []Reading
	var epoch int64
	in, version := wire.NewReader(p), VersionOf(v.Version)
	for in.More() && in.Err() == nil {
		r := Report{Key: Key(in.Fixed32()), Event: catalog.ID(in.Uint()), Shown: in.Bool()}
		for range in.Len() {
			r.Led = append(r.Led, catalog.ID(in.Uint()))
		}
		epoch += in.Int()
		i := int(in.UintUpTo(uint64(len(readings))))
		if i == len(readings) {
			readings = append(readings, readReading(in))
		}
		if r.From, r.Reading, r.code = epoch, readings[i], in.Bytes(); epoch < since {
			continue
		}
		if len(r.code) > 0 && r.Vocabulary == version {
			// Another release may encode features otherwise. The next sample then reads them anew.
			code := wire.NewReader(r.code)
			if f := feature.ExtractorOf(v).Decode(code, r.Site); code.End() == nil {
				r.Features = &f
			}
		}
		t = append(t, r)
	}
	if err := in.End(); err != nil {
		return nil, fmt.Errorf("the state's trail of counted reports: %w", err)
	}
	return t, nil
}

func readReading(in *wire.Reader) Reading {
	by, sited := Reading{Vocabulary: in.Fixed32()}, in.Bool()
	if site := (geo.Point{Lat: int32(in.Int()), Lon: int32(in.Int())}); sited {
		by.Site = &site
	}
	return by
}

// Reread gives the report the features that a sample shows.
func (r *Report) Reread(f *feature.Features, by Reading) { r.Features, r.Reading, r.code = f, by, nil }
