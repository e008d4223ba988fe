package torture

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/lab/history"
)

var planted = flag.Bool("planted", false, "torture a build of crest for each planted bug; it takes minutes")

// plant is a bug, as replacements in one source file under internal/.
type plant struct {
	name, file string
	edits      [][2]string
	faults     []string
	mirrors    int
	splits     bool
	districts  bool
	apart      bool
	breaks     history.Promise
}

var plants = []plant{
	{
		// Killing a process does not lose unsynced writes, so this stands for a skipped fsync.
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
		edits:  [][2]string{{"id != 0 && id != b.label(seq)", "id != 0 && b.label(seq) == 0"}},
		splits: true, breaks: history.IDs,
	},
	{
		name: "a district lacks its last event", file: "step/districts.go",
		edits:     [][2]string{{"all = append(all, own)", "own.Events = own.Events[:min(len(own.Events), r.Rules.DistrictK-1)]\nall = append(all, own)"}},
		districts: true, breaks: history.Exact,
	},
	{
		name: "a false complete", file: "rounds/proposal.go",
		edits:  [][2]string{{"range a.in.Absent {", "range a.in.Absent {\nif c.byID[id].link != nil { continue }"}},
		faults: []string{"cut"}, breaks: history.Partial,
	},
	{
		name: "a copy counts beside its original", file: "model/rules/carried.go",
		edits:  [][2]string{{"return !saved.CarriedTo(producer)", "return true"}},
		faults: []string{"carry"}, mirrors: 2, breaks: history.Exact,
	},
	{
		name: "a copy answers for its original", file: "model/roaming/family.go",
		edits:  [][2]string{{"p.Displaced &&", "false &&"}},
		faults: []string{"carry"}, mirrors: 2, breaks: history.Replaced,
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
		name: "no provisional ID is led home", file: "hub/homeward.go",
		edits: [][2]string{{"len(waiting) == 0", "len(waiting) >= 0"}},
		apart: true, breaks: history.IDs,
	},
	{
		name: "a closing beats a reopening that it never saw", file: "model/scene/mark.go",
		edits: [][2]string{{"call.Closed, call.Open}", "call.Open, call.Closed}"}, {"(promises || insists) &&", "promises && insists &&"}},
		apart: true, breaks: history.Called,
	},
	{
		name: "a cut-off node's decisions are dropped", file: "hub/homecoming/homecoming.go",
		edits: [][2]string{{"[]call.Decision{*it.Decision}", "[]call.Decision{}"}},
		apart: true, breaks: history.Called,
	},
	{
		name: "a caller's words at another cloudlet stay there", file: "hub/calls/tell.go",
		edits:  [][2]string{{"if f.recent.mayHave(", "if false && f.recent.mayHave("}},
		breaks: history.Called,
	},
	{
		name: "a request gets the answer of one that runs beside it", file: "rounds/asked.go",
		edits:  [][2]string{{"result.Answer(d.query,", "result.Answer(c.asked[0].demand.query,"}},
		breaks: history.OnDemand,
	},
}

// overlay returns the file for `go build -overlay` that plants the bug.
func (p plant) overlay(t *testing.T) string {
	t.Helper()
	original, err := filepath.Abs(filepath.Join("..", "..", p.file))
	if err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(original)
	if err != nil {
		t.Fatal(err)
	}
	source := string(data)
	for _, edit := range p.edits {
		if n := strings.Count(source, edit[0]); n != 1 {
			t.Fatalf("%s has %q %d times; move the planted bug to where that code is now", p.file, edit[0], n)
		}
		source = strings.Replace(source, edit[0], edit[1], 1)
	}
	dir := t.TempDir()
	changed, overlay := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json")
	err = errors.Join(os.WriteFile(changed, []byte(source), 0o600), writeJSON(overlay, map[string]any{"Replace": map[string]string{original: changed}}))
	if err != nil {
		t.Fatal(err)
	}
	return overlay
}

// The long test is seldom run, and the code moves on.
func TestEachPlantedBugStillFitsTheCode(t *testing.T) {
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) { p.overlay(t) })
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*planted {
		t.Skip("it needs -planted")
	}
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			crest := filepath.Join(t.TempDir(), "crest")
			build := exec.Command("go", "build", "-buildvcs=false", "-overlay", p.overlay(t), "-o", crest, "crest/cmd/crest")
			if out, err := build.CombinedOutput(); err != nil {
				t.Fatalf("build: %v\n%s", err, out)
			}
			spec := Cluster{Crest: crest, Dir: t.TempDir(), Hubs: 1, Cloudlets: 8, Mirrors: p.mirrors, Window: "4", K: 15, Faults: p.faults, Apart: p.apart,
				Epoch: 3 * time.Second, RoundTrip: 100 * time.Millisecond}
			record, err := Run(t.Context(), spec, Load{Seed: 1, For: 45 * time.Second, Rate: 200, Splits: p.splits, Districts: p.districts, Progress: t.Output()})
			if err != nil {
				t.Fatal(err)
			}
			if !slices.ContainsFunc(judgeSaved(t, record).Violations, func(v history.Violation) bool { return v.Promise == p.breaks }) {
				t.Errorf("the judge found no violation of %q", p.breaks)
			}
		})
	}
}
