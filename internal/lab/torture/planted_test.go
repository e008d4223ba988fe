package torture_test

import (
	"flag"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/lab/history"
	"crest/internal/lab/whole"
	"crest/internal/lab/whole/overlay"
)

var planted = flag.Bool("planted", false, "simulate a build of crest for each planted bug; it takes minutes")

// plant is a bug, as replacements in one source file under internal/.
type plant struct {
	name, file string
	edits      [][2]string
	// masks are changes to other files, where a second mechanism would repair what the bug breaks.
	masks  []whole.Change
	faults []string
	with   []string
	// busy means that it needs a larger fleet, and four times the reports.
	busy   bool
	breaks history.Promise
}

var plants = []plant{
	{
		name: "acknowledging before saving", file: "cloudlet/store/writer.go",
		edits: [][2]string{
			{`"log/slog"`, `"log/slog"; "sync"`},
			{"var reports []pending\n", "var reports []pending; var early []func()\n"},
			{"defer close(req.done)", "done := req.done; reply := sync.OnceFunc(func() { close(done) }); defer reply(); early = append(early, reply)"},
			{"if err := n.commit(", "for _, reply := range early { reply() }; time.Sleep(30 * time.Millisecond)\nif err := n.commit("},
		},
		faults: []string{"kill", "crash-loop", "fleet-restart"}, breaks: history.Saved,
	},
	{
		name: "a bound off by one", file: "rounds/bounds/events.go",
		edits:  [][2]string{{"t.upper < max(threshold, 1)", "t.upper <= threshold"}},
		breaks: history.Exact,
	},
	{
		name: "a tie goes to the younger event", file: "rounds/bounds/events.go",
		edits:  [][2]string{{"cmp.Compare(b.lower, a.lower)", "cmp.Or(cmp.Compare(b.lower, a.lower), b.index-a.index)"}},
		breaks: history.Exact,
	},
	{
		name: "a book keeps a report's first event", file: "step/tally/book.go",
		edits: [][2]string{{"id != 0 && id != b.label(seq)", "id != 0 && b.label(seq) == 0"}},
		with:  []string{"splits"}, breaks: history.IDs,
	},
	{
		name: "a district lacks its last event", file: "step/districts.go",
		edits: [][2]string{{"all[d] = own", "own.Events = own.Events[:min(len(own.Events), r.Rules.DistrictK-1)]\nall[d] = own"}},
		with:  []string{"districts"}, breaks: history.Exact,
	},
	{
		name: "a false complete", file: "rounds/proposal.go",
		edits:  [][2]string{{"range a.in.Absent {", "range a.in.Absent {\nif c.byID[id].link != nil { continue }"}},
		faults: []string{"cut"}, breaks: history.Partial,
	},
	{
		name: "a copy counts beside its original", file: "model/rules/carried.go",
		edits:  [][2]string{{"return !saved.CarriedTo(producer)", "return true"}},
		faults: []string{"carry"}, breaks: history.Exact,
	},
	{
		name: "a copy answers for its original", file: "model/roaming/family.go",
		edits:  [][2]string{{"p.Displaced &&", "false &&"}},
		masks:  []whole.Change{{File: "internal/model/roaming/ending.go", Old: "return e, r.End()", New: "e.List = nil; return e, r.End()"}},
		faults: []string{"copy-and-correct"}, breaks: history.Replaced,
	},
	{
		name: "a reused ID", file: "step/result.go",
		edits:  [][2]string{{"ID: id.String(),", "ID: (1 + (id-1)%32).String(),"}},
		breaks: history.IDs,
	},
	{
		name: "a blown budget", file: "link/budget/account.go",
		edits:  [][2]string{{"return epoch + min(max(epoch/10, 250*time.Millisecond), 3*time.Second)", "return epoch / 3"}},
		faults: []string{"loss", "flap"}, breaks: history.Budget,
	},
	{
		name: "a rolled-back log passes", file: "cloudlet/uplink.go",
		edits:  [][2]string{{"if check == nil {", "if check == nil || check.Cut > 0 {"}, {"Starts: u.log.Starts(), ", ""}},
		faults: []string{"rollback"}, breaks: history.Lost,
	},
	{
		name: "a clone passes", file: "rounds/branch.go",
		edits:  [][2]string{{"i < len(p.instances)-1", "i > len(p.instances)"}},
		faults: []string{history.CloneFault}, breaks: history.Lost,
	},
	{
		name: "a ranking lists a hidden photo", file: "hub/api/photos.go",
		edits:  [][2]string{{"hidden = append(hidden, id)", "shown = append(shown, id)"}},
		breaks: history.ShutOut,
	},
	{
		name: "an event shows its neighbour's photos", file: "hub/api/rankings.go",
		edits:  [][2]string{{"PhotosIn(r, uint64(id))", "PhotosIn(r, uint64(id)+1)"}},
		breaks: history.Pictured,
	},
	{
		name: "a full-size photo is only a preview", file: "photo/full.go",
		edits:  [][2]string{{"original, MaxSide, target", "original, 320, target"}},
		breaks: history.Pictured,
	},
	{
		name: "a viewer reads phone numbers", file: "hub/redact/redact.go",
		edits:  [][2]string{{"text = width.Fold.String(text)", "if text = width.Fold.String(text); len(text) > 0 { return text }"}},
		breaks: history.ShutOut,
	},
	{
		name: "a stream gives only its first ranking", file: "hub/api/stream.go",
		edits:  [][2]string{{"n.ranking.etag != sent", `sent == ""`}},
		breaks: history.Fixed,
	},
	{
		name: "no provisional ID is led home", file: "hub/ranker/provisional_ids.go",
		edits: [][2]string{{"len(waiting) == 0", "len(waiting) >= 0"}},
		with:  []string{"apart"}, breaks: history.IDs,
	},
	{
		name: "a closing beats a reopening that it never saw", file: "model/scene/mark.go",
		edits: [][2]string{{"call.Closed, call.Open}", "call.Open, call.Closed}"}, {"(promises || insists) &&", "promises && insists &&"}},
		with:  []string{"apart"}, breaks: history.Called,
	},
	{
		name: "a cut-off node's decisions are dropped", file: "hub/homecoming/homecoming.go",
		edits: [][2]string{{"[]call.Decision{*it.Decision}", "[]call.Decision{}"}},
		with:  []string{"apart"}, breaks: history.Called,
	},
	{
		name: "a caller's words at another cloudlet stay there", file: "hub/calls/tell.go",
		edits:  [][2]string{{"if f.callers.mayHave(", "if false && f.callers.mayHave("}},
		breaks: history.Called,
	},
	{
		name: "a request gets the answer of one that runs beside it", file: "rounds/asked.go",
		edits: [][2]string{{"result.Answer(d.query,", "result.Answer(c.asked[0].demand.query,"}},
		busy:  true, breaks: history.OnDemand,
	},
	{
		name: "a log is not synced", file: "base/durable/data_linux.go",
		edits:  [][2]string{{"func (d Data) Sync() error {", "func (d Data) Sync() error { return nil }; func (d Data) _() error {"}},
		faults: []string{"power-cut", "power-flicker"}, breaks: history.Saved,
	},
	{
		name: "a site's assignment leaves a call closed", file: "model/scene/part.go",
		edits:  [][2]string{{"if from == as || !v.hasMoved(from, as) {", "if true {"}},
		faults: []string{"boat-after-closing"}, breaks: history.Called,
	},
	{
		name: "only decisions on a row's first message conflict", file: "hub/calls/owner.go",
		edits:  [][2]string{{"if len(sought) == 0 {", "if true {"}},
		faults: []string{"two-boats"}, breaks: history.Called,
	},
	{
		name: "a crew closes a call that no commander has read", file: "hub/calls/decide.go",
		edits:  [][2]string{{"if d.Report == call.Rescued && x.needsCommander(r) {", "if _, isDisputed := x.dispute(r); d.Report == call.Rescued && isDisputed {"}},
		faults: []string{"crew"}, breaks: history.Called,
	},
	{
		name: "a closed call stays in its scene", file: "hub/calls/grouping.go",
		edits:  [][2]string{{"if r == nil || !slices.Contains(groupedLines, r.line()) {", "if r == nil {"}},
		faults: []string{"crew"}, breaks: history.Called,
	},
}

func (p plant) changes() (changes []whole.Change) {
	for _, edit := range p.edits {
		changes = append(changes, whole.Change{File: filepath.Join("internal", p.file), Old: edit[0], New: edit[1]})
	}
	return append(changes, p.masks...)
}

// The long test is seldom run, and the code moves on.
func TestEachPlantedBugStillFitsTheCode(t *testing.T) {
	for _, p := range plants {
		files := overlay.Files{}
		for _, c := range p.changes() {
			if err := files.Replace(filepath.Join("..", "..", "..", c.File), c.Old, c.New); err != nil {
				t.Errorf("%s: %v", p.name, err)
			}
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*planted {
		t.Skip("it needs -planted")
	}
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			simulator, err := whole.Build(t.Context(), t.TempDir(), p.changes()...)
			if err != nil {
				t.Fatal(err)
			}
			// Short epochs make many rankings, and a high rate many reports in flight.
			choices := whole.Choices{Hubs: 1, Cloudlets: 5, Epoch: 3 * time.Second, Epochs: 15, Reports: 150, Faults: append([]string{}, p.faults...), With: p.with}
			if p.busy {
				choices.Cloudlets, choices.Reports = 8, 600
			}
			s := choices.Draw(1)
			s.Cluster.K, s.Cluster.RoundTrip, s.Cluster.LongestFault = 15, 100*time.Millisecond, 0
			outcome := simulator.Run(t.Context(), s, nil)
			t.Log(outcome.Failure, outcome.Summary)
			// The thinnest link may fail to answer a request in time, with or without the bug.
			shows := func(v history.Violation) bool {
				return v.Promise == p.breaks && !strings.Contains(v.Detail, "gave no answer")
			}
			if !slices.ContainsFunc(outcome.Violations, shows) {
				t.Errorf("the judge found no violation of %q", p.breaks)
			}
		})
	}
}
