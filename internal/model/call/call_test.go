package call

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

func ofBoot(counter uint64) Call {
	origin := report.OriginID{Producer: "p1", Boot: 5, Counter: counter}
	return Call{Origin: origin, Key: KeyOf(origin), Slack: time.Hour, ID: 3, CorrectsID: 4, Stray: true}
}

func FuzzRefs(f *testing.F) {
	text, _ := Refs{{1, Filed}, {1 << 63, Mentioned}}.MarshalText()
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		var refs, again Refs
		if refs.UnmarshalText(text) != nil {
			return
		}
		text, _ = refs.MarshalText()
		if err := again.UnmarshalText(text); err != nil || !reflect.DeepEqual(again, refs) {
			t.Errorf("%v came back as %v (%v)", refs, again, err)
		}
	})
}

func FuzzMessages(f *testing.F) {
	batch := &Batch{Through: Mark{4, 99}, Done: []uint64{6, 900}, Top: Mark{900, 7}, Parted: true, Calls: []Call{{Seq: 1, Key: 1, Waited: time.Second, MayBeStale: true}, ofBoot(7), ofBoot(9), {
		Seq: 6, Key: 5, Received: time.UnixMilli(1e12).UTC(), Says: Corrected, Corrects: 3, Reporter: "r", Text: "t", Contact: "c", Kind: "k",
		Plight: plight.Plight{Signs: plight.Trapped, People: 64, WaterCm: 130}, HasPhotos: true,
		Where: Where{geo.Point{Lat: -1, Lon: 2}, 20, true, geo.Point{Lat: 5, Lon: -6}, "p", "h", "n", "3b", "2nd"}, Event: 8, Crowd: true, Ticked: true, Flood: true, More: 2, Others: 1,
		Named: []report.OriginID{ofBoot(3).Origin, ofBoot(1).Origin}, Nameless: []report.OriginID{{Producer: "p2", Counter: 8}},
	}}}
	cursor := &Cursor{Reread: Mark{5, 6}, OldThrough: 3, OldBefore: time.UnixMilli(1e12).UTC()}
	batch.Calls[1].Facts = Facts{1<<63 | 2, Persons{true, true, true, []uint16{0, NounHashes - 1}}, true, true, true, true, true, true, true, Eithers, true, true, true, Retraction, Foreign, cursor.OldBefore, true, true, true, true}
	batch.Calls[2].WasLate, batch.Calls[2].OldJudgements = true, OldJudgements{true, true, true, true, true, true, true, true, true}
	batch.Calls = append(batch.Calls, ofBoot(9))
	batch.Calls[len(batch.Calls)-1].Kind, batch.Calls[len(batch.Calls)-1].PleaChance = DoubtfulKind, 4
	batch.Stubs = Stubs{{Origin: ofBoot(5).Origin, Sender: 3, Corrects: 4, PleaChance: 9}, {Origin: ofBoot(5).Origin, Lost: true}}
	cursor.Advance(batch)
	frame := &Frame{&Standing{7, cursor.OldBefore}, batch, &Names{[]Writer{0, 9, 1<<20 - 1}, 20, cursor.OldBefore.Truncate(time.Minute)}, true}
	news := &News{1, []Caller{{2, time.Unix(3, 0), false, true}}, []Caller{{4, time.Unix(5, 0), true, false}}, 6, 7, 20, []report.OriginID{ofBoot(2).Origin}}
	if got, err := DecodeNews(news.Encode()); err != nil || !reflect.DeepEqual(got, news) {
		f.Fatalf("got %+v (%v)", got, err)
	}
	gotFrame, _ := new(Codec).Decode(new(Codec).Encode(frame))
	if got, err := DecodeCursor(cursor.Encode()); err != nil || !reflect.DeepEqual(got, cursor) || !reflect.DeepEqual(gotFrame, frame) {
		f.Fatalf("got %+v and %+v (%v)", gotFrame, got, err)
	}
	f.Add(new(Codec).Encode(frame))
	f.Add(news.Encode())
	f.Add(cursor.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = DecodeCursor(data)
		_, _ = DecodeNews(data)
		b, err := new(Codec).Decode(data)
		if err != nil {
			return
		}
		// A batch that the ledger could not store would hold up every cloudlet's calls.
		if text, err := json.Marshal(b); err != nil || json.Unmarshal(text, new(Batch)) != nil {
			t.Errorf("%s: %v", text, err)
		}
		if again, err := new(Codec).Decode(new(Codec).Encode(b)); err != nil || !reflect.DeepEqual(again, b) {
			t.Errorf("%+v came back as %+v (%v)", b, again, err)
		}
	})
}

func TestLaterBatchesAreWrittenAgainstEarlierOnes(t *testing.T) {
	var up, down Codec
	dice, plain, sent := rand.New(rand.NewPCG(1, 2)), 0, 0
	for n := range 300 {
		b := &Batch{}
		for range dice.IntN(9) + n/299*500 {
			c := Call{Seq: dice.Uint64N(9999), Key: dice.Uint64(), Text: fmt.Sprint("we are trapped in the attic and the water is rising, at number ", dice.IntN(999))}
			if dice.IntN(3) > 0 {
				c.Received, c.At, c.PrecisionM = time.UnixMilli(1e12+dice.Int64N(1e6)).UTC(), geo.Point{Lat: dice.Int32N(9999), Lon: -dice.Int32N(9999)}, 9
			}
			b.Calls, plain = append(b.Calls, c), plain+c.Bytes()
		}
		b.Through, b.Top = Mark{dice.Uint64N(3), 1}, Mark{dice.Uint64N(2), 0}
		names := &Names{Bits: LeastBits + dice.IntN(MostBits-LeastBits+1), Since: time.Unix(60*(1+dice.Int64N(99)), 0).UTC()}
		for range 1 + dice.IntN(9) {
			names.Writers = append(names.Writers, WriterOf(dice.Uint64N(1<<keyBits), names.Bits))
		}
		slices.Sort(names.Writers)
		frame := []*Frame{{Batch: b}, {Batch: b, Names: names}}[n%2]
		data := up.Encode(frame)
		if got, err := down.Decode(data); err != nil || !reflect.DeepEqual(got, frame) {
			t.Fatalf("%+v came back as %+v (%v)", b, got, err)
		}
		sent += len(data)
	}
	if sent > plain/2 {
		t.Errorf("%d bytes travelled as %d", plain, sent)
	}
}
