package message

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"crest/internal/base/entries"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/step"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

var (
	site  = geo.FromDegrees(29.3, -89.9)
	codec = Codec{
		Extractor: feature.NewExtractor(rules.Default()), Site: &site, Window: 2,
		Before: &bounds.Summary{Buckets: []bucketCeiling{{Of: 0, Level: 30}, {Of: 5, Level: 9}}},
	}
	alike = cmp.Options{cmpopts.EquateEmpty(), cmp.AllowUnexported(Update{}, tally.Book{})}
)

type exchange struct {
	question *Question
	answer   *Answer
}

// exchanges has every part of every message at least once.
func exchanges() []exchange {
	features := codec.Extractor.Extract(&report.Report{Text: "Pelican Bridge is down", Location: &report.Location{Lat: 29.31, Lon: -89.92}}, &site)
	sums := &tally.Sums{
		Events: map[int]tally.Sum{0: {Score: 900, Reporters: 200, Disputed: 3}, 2: {Score: 6, Reporters: 1}}, All: tally.Load{Reports: 300, Mass: 1000},
		Members: map[int]tally.ByKind{0: {{Kind: 0, Reports: 9}, {Kind: 4, Reports: 210}}, 2: {{Kind: 2, Reports: 1}}}, Totals: tally.ByKind{{Kind: 0, Reports: 50}, {Kind: 4, Reports: 250}},
		Guards: map[guard.Key]uint64{5: 40, 7: 2, 9: 1, 1 << 20: 30, 1 << 31: 17, 1<<31 + 1<<14: 90, 3 << 30: 18},
	}
	sums.Unmatched = tally.Load{Reports: 1, Mass: 2}
	sums.Latest = func(uint64, tally.Strides, int) ([]tally.Drawn, uint64) {
		return []tally.Drawn{{Vote: &tally.Vote{Seq: 31, Reporter: 8, Features: features}}}, 1
	}
	request := &bounds.Request{
		Push: &bounds.Push{Events: 1 << 20, Names: 1 << 17, Windows: 1 << 17, Local: 1 << 23}, Events: []int{2, 70}, Buckets: []guard.Bucket{0, 3, guard.Key(1 << 31).Bucket()},
		Latest: &bounds.Draw{Stride: 1, Districts: "\x00\x07", Limit: 5},
	}
	page := tally.Page{From: 2, Last: tally.Stamp{Step: 8, Check: 77}}
	return []exchange{
		{
			&Question{ID: 1, Epoch: 5997144, WantEarlier: true, Check: &Check{9, 99}, Vocabulary: 1, Frame: Placed{1, 3, NewUpdate(nil, entries.Set{"a"})}, Pool: 2, Sample: &Sample{Stride: 40, Limit: 9, MostNew: 3}},
			&Answer{ID: 1, Cuts: ranking.Cuts{LearnCut: 30, Earlier: []uint64{20, 0}, Older: 5997100, Closed: map[uint64]uint64{7: 25}}, Sample: &Evidence{Floor: 1, Size: 2, New: []tally.Vote{{Seq: 4, Reporter: 77, Features: features}, {Seq: 5, Corrects: 4, Forward: 12, CameMs: 1_799_143_200_000}}}},
		},
		{
			&Question{ID: 300, Urgent: true, Scheme: Placed{3, 2, NewUpdate(entries.Set{"a"}, entries.Set{"b"})}, Sums: request, Since: 2},
			&Answer{ID: 300, Cuts: ranking.Cuts{Cut: 31}, Hash: 1 << 60, Sums: bounds.Answer(sums, request)},
		},
		{
			&Question{ID: 3, Sample: &Sample{At: tally.Final, Unmatched: true, Districts: "\x03\x00", PerEvent: 24, Guards: map[guard.Key]uint64{5: 2}}},
			&Answer{ID: 3, Refusal: ranking.DataLost},
		},
		{
			&Question{ID: 4, Track: Tracks, Sample: &Sample{At: tally.Final, Stride: 1, Limit: 9}},
			&Answer{ID: 4, Cuts: ranking.Cuts{Cut: 31}, Hash: 7, Doubts: ranking.Doubts{Seqs: []uint64{4, 29}, Through: 12}, Sample: &Evidence{Floor: 1}},
		},
		{
			&Question{ID: 5, Sums: &bounds.Request{}, BookLabels: 9, Notes: []Note{{
				Ranking: page.Last, Follows: 6, Labels: &tally.Book{Page: page, After: 12}, Under: &Question{Epoch: 7, Check: &Check{30, 8}, Sums: &bounds.Request{Events: []int{0, 2}}},
				Cuts: ranking.Cuts{Cut: 30, LearnCut: 30, Earlier: []uint64{12}, Closed: map[uint64]uint64{7: 25}},
			}}},
			&Answer{ID: 5, Cuts: ranking.Cuts{Cut: 31}, Sums: &bounds.Reply{}, Moved: &Moved{page, tally.Moves{{From: 2, To: 5}: 3}}, Book: &tally.Book{Page: page, After: 30}},
		},
		{
			&Question{ID: 6, Tentative: true, Sample: &Sample{At: tally.Late, Unmatched: true, Stride: 7, Limit: 9}},
			&Answer{ID: 6, Cuts: ranking.Cuts{Cut: 31}, Sample: &Evidence{Floor: 1}},
		},
	}
}

func TestMessagesSurviveEncoding(t *testing.T) {
	for _, e := range exchanges() {
		question, err := DecodeQuestion(e.question.Encode())
		if diff := cmp.Diff(e.question, question, alike); err != nil || diff != "" {
			t.Errorf("question %d: %v\n%s", e.question.ID, err, diff)
		}
		data := codec.Encode(e.question, e.answer)
		answer, err := codec.Decode(e.question, data)
		if diff := cmp.Diff(e.answer, answer, alike); err != nil || diff != "" {
			t.Errorf("answer %d: %v\n%s", e.question.ID, err, diff)
		}
		for size := range data {
			if _, err := codec.Decode(e.question, data[:size]); err == nil {
				t.Errorf("answer %d was accepted with only %d of its %d bytes", e.question.ID, size, len(data))
			}
		}
	}
}

func TestALongUpdateIsCompressed(t *testing.T) {
	to := entries.Set{strings.Repeat("pelican bridge ", 100)}
	update := NewUpdate(nil, to)
	if got, err := update.Apply(entries.Set{"unknown to the hub"}); err != nil || !slices.Equal(got, to) || len(update.packed) > 100 {
		t.Errorf("%d bytes gave %q, %v", len(update.packed), got, err)
	}
	if _, err := unpack(pack(make([]byte, maxUnpacked+1))); err == nil {
		t.Error("a message that unpacks past the limit was accepted")
	}
}

func FuzzQuestion(f *testing.F) {
	for _, e := range exchanges() {
		f.Add(e.question.Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		question, err := DecodeQuestion(data)
		if err != nil {
			return
		}
		again, err := DecodeQuestion(question.Encode())
		if diff := cmp.Diff(question, again, alike); err != nil || diff != "" {
			t.Fatalf("%v\n%s", err, diff)
		}
	})
}

// Whatever a cloudlet sends, the hub refuses it or holds bounds that are in order.
func FuzzAnswer(f *testing.F) {
	all := exchanges()
	for i, e := range all {
		f.Add(uint8(i), codec.Encode(e.question, e.answer))
	}
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		question := all[int(which)%len(all)].question
		answer, err := codec.Decode(question, data)
		if err != nil || answer.Sums == nil {
			return
		}
		const events = 71
		partial := bounds.NewPartial(events)
		if partial.Absorb(question.Sums, answer.Sums) != nil {
			return
		}
		top, _ := bounds.ProveTop([]*bounds.Partial{partial}, 3, step.Forecast{Scores: make([]uint64, events), Guards: true})
		for _, event := range top.Events {
			if event.Score == 0 || event.Score > bounds.MaxValue {
				t.Fatalf("ranked %+v", event)
			}
		}
	})
}

func FuzzHelloAndParcel(f *testing.F) {
	parcel := Parcel{Version: "0123456789abcdef", From: 1, Last: true, Offset: 5000, Data: []byte("pelican")}
	f.Add(parcel.Encode())
	f.Add(Hello{Log: 7, Frames: [Slots]entries.Digest{1}, Schemes: [Slots]entries.Digest{0, 2, 0, 3}, Vocabularies: [2]string{"a"}, Partial: parcel}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if hello, err := DecodeHello(data); err == nil {
			if again, err := DecodeHello(hello.Encode()); err != nil || !cmp.Equal(hello, again) {
				t.Fatalf("%+v came back as %+v, %v", hello, again, err)
			}
		}
		if !IsParcel(data) {
			return
		}
		if parcel, err := DecodeParcel(data); err == nil {
			if again, err := DecodeParcel(parcel.Encode()); err != nil || !cmp.Equal(parcel, again) {
				t.Fatalf("%+v came back as %+v, %v", parcel, again, err)
			}
		}
	})
}
