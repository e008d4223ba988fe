package message

import (
	"maps"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"crest/internal/base/entries"
	_ "crest/internal/base/seeded"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/rounds/replica"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

func supplies() []*Supply {
	features := codec.Extractor.Extract(&report.Report{Text: "Pelican Bridge is down"}, &site)
	run := replica.Run{
		Span: replica.Span{After: 20, Through: 31}, PhotoVersions: []tally.PhotoVersion{{Seq: 30, Of: 4}},
		Votes: []tally.Vote{{Seq: 21, Reporter: 1<<63 + 8, Features: features}, {Seq: 31, Reporter: 8, Corrects: 21, Features: features}},
	}
	cuts := ranking.Cuts{Cut: 31, LearnCut: 30, Earlier: []uint64{20, 0}, Closed: map[uint64]uint64{3: 25}, Older: 98}
	return []*Supply{
		{Epoch: 100, At: tally.Final, Affirms: true, Cuts: cuts, Hash: 1 << 60, Digest: 1 << 31, Runs: []replica.Run{run}, Book: &tally.Book{After: 7}, Passes: []Check{{20, 5}}},
		{Epoch: 100, At: tally.Late, Affirms: true, Cuts: cuts, Hash: 1 << 59},
		{Epoch: 100, At: tally.Late, Refusal: ranking.Clock},
		{Runs: []replica.Run{{Span: replica.Span{Through: 3}}, run}, CutsAt: []uint64{0, 19}},
		{TooMany: true},
	}
}

func TestAQuietCloudletsMessagesSurviveEncoding(t *testing.T) {
	update, spans := NewQuickUpdate(nil, entries.Set{"a", "b"}), replica.Spans{{After: 1, Through: 4}, {After: 9, Through: 20}}
	for _, q := range []*Question{
		{ID: 3, Epoch: 100, Urgent: true, Check: &Check{9, 1 << 63}, Vocabulary: 1, Frame: Placed{3, 2, update}, Fetch: &Fetch{At: tally.Late, Standing: true, Held: spans, Received: 7, Most: 400, BookThrough: WholeBook}},
		{Loan: &Loan{Version: "v"}, Fetch: &Fetch{Lookup: &Lookup{spans, true, []int64{-5, 1 << 41}, []Check{{1, 2}}, []entries.Digest{77}, 6}}},
	} {
		if got, err := DecodeQuestion(q.Encode()); err != nil || !cmp.Equal(q, got, alike) {
			t.Errorf("%v\n%s", err, cmp.Diff(q, got, alike))
		}
	}
	for _, s := range supplies() {
		data := codec.EncodeSupply(300, s)
		id, _ := SupplyID(data)
		if got, err := codec.DecodeSupply(data); err != nil || id != 300 || !IsSupply(data) || !cmp.Equal(s, got, alike) {
			t.Errorf("ID %d, %v\n%s", id, err, cmp.Diff(s, got, alike))
		}
	}
	results := &Results{
		Restart: true, Most: 500, Book: &tally.Book{After: 7}, Ranked: []Ranked{{4, Check{9, 5}}}, Excerpt: update,
		Counts: []Count{{100, 1 << 62, spans[1], Members{10: 300, 20: 0}}},
	}
	if got, err := DecodeResults(results.Encode()); err != nil || !IsResults(results.Encode()) || !cmp.Equal(results, got, alike) {
		t.Errorf("%v\n%s", err, cmp.Diff(results, got, alike))
	}
}

// Whatever a cloudlet supplies, the hub refuses it or has sound runs of a bounded length.
func FuzzSupply(f *testing.F) {
	for _, s := range supplies() {
		f.Add(codec.EncodeSupply(1, s)[1:])
	}
	f.Add(codec.EncodeSupply(1, &Supply{Runs: []replica.Run{{Span: replica.Span{Through: MostVotes + 1}}}})[1:])
	f.Add(codec.EncodeSupply(1, &Supply{Runs: []replica.Run{{Span: replica.Span{Through: 1}, Votes: supplies()[0].Runs[0].Votes[:1]}}})[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := codec.DecodeSupply(append([]byte{supplyByte}, data...))
		if err != nil {
			return
		}
		var reports uint64
		for _, run := range s.Runs {
			if reports += run.Len(); reports > MostVotes || !run.IsSound() {
				t.Fatalf("it takes %+v", run)
			}
		}
	})
}

func TestEachCountGivesItsMembersFromTheLast(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var last Members
		for range 4 {
			after := rapid.Uint64Range(0, 8).Draw(t, "start")
			span := replica.Span{After: after, Through: after + 6}
			members := Members(rapid.MapOf(rapid.Uint64Range(after+1, span.Through), rapid.SampledFrom([]catalog.ID{1, 2})).Draw(t, "members"))
			count := Count{Span: span, Changed: members.ChangesFrom(last, span)}
			if last = count.Members(last); !maps.Equal(last, members) {
				t.Fatalf("%v came as %v", members, last)
			}
		}
	})
}
