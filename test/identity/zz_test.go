package identity

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"crest/internal/lab/sim"
	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/step/tally"
	"crest/internal/workload"
)

var only = flag.String("seeds", "", "")
var trace = flag.Bool("trace", false, "")

func cached(t *testing.T, seed uint64) (storm, *ranking.Steps) {
	dir := fmt.Sprint("/tmp/scratch/stable/cache/", seed)
	var steps []ranking.Step
	if _, err := os.Stat(dir + "/steps.json"); err != nil {
		s := newStorm(t, worlds[seed%8], seed, 12+int(seed%5)*6, 12000)
		result, err := sim.Run(s.scenario(t, seed))
		must(t, err)
		os.RemoveAll(dir)
		must(t, os.CopyFS(dir, os.DirFS(s.dir)))
		b, _ := json.Marshal(result.Steps)
		os.WriteFile(dir+"/steps.json", b, 0o644)
	}
	b, _ := os.ReadFile(dir + "/steps.json")
	must(t, json.Unmarshal(b, &steps))
	s := storm{dir: dir}
	var err error
	s.fleet, err = fleet.Read(filepath.Join(s.dir, workload.FleetFile))
	must(t, err)
	s.rules, err = rules.Sources{Fleet: s.fleet, PlacesFile: filepath.Join(s.dir, workload.PlacesFile), Epoch: epoch, Window: "6", K: k}.Assemble()
	must(t, err)
	return s, &ranking.Steps{Steps: steps, Rules: map[string]*rules.Rules{steps[0].Rules: s.rules}}
}

type variant struct {
	follower
	name string
	all, cumul bool
	keys map[[2]string][]reportKey
}

func (f *variant) look(o *central.Outcome, hist map[reportKey][]string) (out []string) {
	if o.Ranking.Epoch < f.latest {
		return
	}
	w := o.Windows
	o.Windows = nil
	f.see(o)
	o.Windows = w
	had, moved := map[string]int{}, map[[2]string][]reportKey{}
	for i, w := range o.Windows {
		if f.all {
			for vote := range w.Newest(tally.Final) {
				had[f.last[reportKey{o.Ranking.Producers[i].ID, vote.Seq}].id]++
			}
		}
		for _, vote := range w.Members(o.Scheme) {
			key, id := reportKey{o.Ranking.Producers[i].ID, vote.Seq}, o.Scheme.Events[vote.Event].ID.String()
			was, known := f.last[key]
			if !f.all {
				had[was.id]++
			}
			if known && !f.leads(was, id) {
				moved[[2]string{was.id, id}] = append(moved[[2]string{was.id, id}], key)
				if f.cumul {
					continue
				}
			}
			if slices.Contains(f.ranked, id) {
				f.last[key] = counted{id, len(f.changes)}
			}
		}
	}
	for pair, keys := range moved {
		if n := len(keys); n >= 4 && 2*n > had[pair[0]] && slices.Contains(f.ranked, pair[1]) && f.keys[pair] == nil {
			f.keys[pair] = keys
			line := fmt.Sprintf("MOVE %s e%d r%d: %d of %d %s>%s", f.name, o.Ranking.Epoch%100, o.Ranking.Revision, n, had[pair[0]], pair[0], pair[1])
			if *trace {
				for _, k := range keys {
					line += fmt.Sprint("\n   ", k, hist[k])
				}
			}
			out = append(out, line)
		}
	}
	return
}

func TestReplay(t *testing.T) {
	var mu sync.Mutex
	var seeds []uint64
	for _, s := range strings.Split(*only, ",") {
		if n, err := strconv.Atoi(s); err == nil {
			seeds = append(seeds, uint64(n))
		}
	}
	for n := range *storms {
		if *only == "" {
			seeds = append(seeds, *firstStorm+n)
		}
	}
	reshaped, shared := 0, 0
	t.Cleanup(func() { fmt.Printf("TOTAL reshaped %.2f cold %.2f\n", float64(reshaped)/float64(len(seeds)), float64(shared)/float64(len(seeds))) })
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, steps := cached(t, seed)
			vs := []*variant{{name: "all", all: true}, {name: "old"}, {name: "allcum", all: true, cumul: true}}
			for _, v := range vs {
				v.last, v.keys = map[reportKey]counted{}, map[[2]string][]reportKey{}
			}
			hist := map[reportKey][]string{}
			var last *central.Outcome
			must(t, central.Follow(s.file(), steps, func(o *central.Outcome) error {
				if last == nil || o.Ranking.Epoch >= last.Ranking.Epoch {
					last = o
				}
				if *trace {
					var ids []string
					for _, e := range o.Ranking.Events {
						ids = append(ids, fmt.Sprint(e.ID, ":", e.Reporters))
					}
					fmt.Println("RANK", o.Ranking.Epoch%100, o.Ranking.Revision, len(o.Ranking.Producers), o.Ranking.Changes, ids)
					for i, w := range o.Windows {
						for vote := range w.Newest(tally.Final) {
							key, id := reportKey{o.Ranking.Producers[i].ID, vote.Seq}, "-"
							if e := o.Scheme.Match(&vote.Features, w.Site); e >= 0 {
								id = o.Scheme.Events[e].ID.String()
								if slices.ContainsFunc(o.Ranking.Events, func(e ranking.Event) bool { return e.ID == id }) {
									id += "*"
								}
							}
							hist[key] = append(hist[key], fmt.Sprintf("%d.%d:%s", o.Ranking.Epoch%100, o.Ranking.Revision, id))
						}
					}
				}
				for _, v := range vs {
					for _, line := range v.look(o, hist) {
						fmt.Println(seed, worlds[seed%8], line)
					}
				}
				return nil
			}))
			var rec ranking.Step
			for _, st := range steps.Steps {
				if st.Epoch == last.Ranking.Epoch && st.Type != ranking.Learn {
					rec = ranking.Step{Epoch: st.Epoch, Producers: st.Producers}
				}
			}
			cold, err := central.NewFold(s.file(), central.Under(s.rules)).Next(&rec)
			must(t, err)
			rk := func(o *central.Outcome, vote *tally.Vote, w *tally.Window) string {
				if e := o.Scheme.Match(&vote.Features, w.Site); e >= 0 {
					id := o.Scheme.Events[e].ID.String()
					if slices.ContainsFunc(o.Ranking.Events, func(e ranking.Event) bool { return e.ID == id }) {
						return id
					}
				}
				return ""
			}
			ws, cs, both, n := map[string]int{}, map[string]int{}, map[[2]string]int{}, 0
			for _, w := range cold.Windows {
				for vote := range w.Newest(tally.Final) {
					a, b := rk(last, vote, w), rk(cold, vote, w)
					ws[a]++
					cs[b]++
					both[[2]string{a, b}]++
				}
			}
			for p, r := range both {
				if p[0] != "" && p[1] != "" && 2*r > max(ws[p[0]], cs[p[1]]) {
					n++
				}
			}
			fmt.Println("STORM", seed, worlds[seed%8], vs[0].reshaped, n)
			mu.Lock()
			defer mu.Unlock()
			reshaped, shared = reshaped+vs[0].reshaped, shared+n
		})
	}
}
