package torture

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/lab/remains"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
	"crest/internal/photo/phototest"
)

// A season takes a cluster through drills and storms, under those faults that lose no report. Each switch
// and the purge meet a fault of their own. Its clients and its judge are simpler than the torture's, and know of operations.

const (
	seasonOperations = 4
	forSeason        = 100
)

// seasonFaults need nothing of the torture's clients.
var seasonFaults = []string{
	"kill", "pause", "mirrored-empty", "mirrored-rollback", "mirrored-empty-alone", "mirror-empty", "mirror-rollback", "mirror-kill", "cut", "flap", "loss", "half-dark",
	"hub-kill", "hub-pause", "hub-" + history.Isolate, "hub-empty", "hub-rollback", "power-cut", "site-power-cut", "hub-power-cut", "slow-disk",
}

// switchFaults strike as a command is given.
var switchFaults = []string{"leader-kill", "leader-power-cut", "leader-" + history.Isolate, "hub-power-cut", "hubs-power-cut", "power-cut", "site-power-cut", "cut"}

var markPattern = regexp.MustCompile(`zq[a-p]{12}`)

type season struct {
	*rig
	history.Season
	kinds []kind
	// scene is the number of the running operation. hushed holds pleas back before a drill, as an agency would announce one.
	scene  atomic.Int64
	hushed atomic.Bool
	// sending is held for reading while a plea is on its way.
	sending sync.RWMutex
	// closedIn and copied go by Mark. The run's lock guards them and the Season.
	closedIn map[string]string
	copied   map[string]bool
}

// RunSeason makes a cluster, and records it through several operations.
func RunSeason(ctx context.Context, spec Cluster, load Load) (*history.Season, *history.Record, error) {
	spec.Faults = slices.Concat(seasonFaults, switchFaults)
	all, err := spec.kinds()
	if err != nil {
		return nil, nil, err
	}
	g := newRig(spec, load.Seed)
	defer g.stop()
	if err := g.open(ctx, spec, load); err != nil {
		return nil, nil, err
	}
	s := &season{rig: g, kinds: all, closedIn: map[string]string{}, copied: map[string]bool{}}
	g.record.Began = time.Now()
	loading, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	playing, stop := context.WithTimeout(ctx, 5*load.For)
	defer stop()
	var senders, faults sync.WaitGroup
	for i := range g.stations {
		senders.Go(func() { s.send(loading, playing, i) })
	}
	faults.Go(func() {
		g.deal(playing, slices.DeleteFunc(slices.Clone(all), func(k kind) bool { return !slices.Contains(seasonFaults, k.name) }), nil, false)
	})
	s.direct(playing, &faults)
	faults.Wait()
	stopLoad()
	senders.Wait()
	s.settle(playing)
	s.readAll(playing)
	s.purge(playing)
	g.stop()
	if _, err := g.onFolder(ctx, "verify"); err != nil {
		s.trouble(err)
	}
	for _, crash := range g.crashes {
		s.trouble(fmt.Errorf("a node ended unasked: %s", crash.Words))
	}
	logs, err := remains.Find(filepath.Join(g.dir, "logs"), "this is a bug in crest")
	for file := range logs {
		err = errors.Join(err, fmt.Errorf("%s tells of a bug in crest", file))
	}
	s.trouble(err)
	s.search()
	return &s.Season, g.record, ctx.Err()
}

func (s *season) trouble(err error) {
	if err != nil {
		note(s.run, &s.Troubles, err.Error())
	}
}

// send has people write to one cloudlet until loading ends. Each retries until there is a receipt.
func (s *season) send(loading, ctx context.Context, cloudlet int) {
	dice := s.dice(forSeason + 1 + uint64(cloudlet))
	for n := 0; sleep.For(loading, time.Duration(dice.Int64N(int64(s.epoch()/5)))); n++ {
		w := history.Word{Mark: "zq", Scene: int(s.scene.Load())}
		for range 12 {
			w.Mark += string(rune('a' + dice.IntN(16)))
		}
		s.sending.RLock()
		r := map[string]any{"id": w.Mark, "reporter": fmt.Sprint("phone-", cloudlet, "-", n), "text": "Fire at the market " + w.Mark, "location": map[string]float64{"lat": sceneLat(w.Scene), "lon": -91}}
		if w.IsPlea = dice.IntN(2) == 0 && !s.hushed.Load(); w.IsPlea {
			r["text"], r["danger"] = "We are trapped in the attic, water rising "+w.Mark, true
			r["location"] = map[string]float64{"lat": 31 + float64(n)/100, "lon": -90 + float64(cloudlet)/10}
		}
		if dice.IntN(8) == 0 {
			w.Photo = phototest.JPEG(dice.Uint64(), 32, 24)
		}
		s.submit(ctx, s.stations[cloudlet], r, &w)
		s.sending.RUnlock()
	}
}

func sceneLat(scene int) float64 { return 29 + float64(scene)/2 }

func (s *season) submit(ctx context.Context, at *station, r map[string]any, w *history.Word) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	text, _ := json.Marshal(r) // A buffer takes all of these.
	if _ = form.WriteField("report", string(text)); w.Photo != nil {
		file, _ := form.CreateFormFile("photo", "photo.jpg")
		_, _ = file.Write(w.Photo)
	}
	_ = form.Close()
	for w.Sent = time.Now(); ctx.Err() == nil; sleep.For(ctx, time.Second) {
		answer, _, _ := s.roundTrip(ctx, http.MethodPost, at.process.URL+"/v1/reports", http.Header{"Content-Type": {form.FormDataContentType()}}, bytes.NewReader(body.Bytes()))
		if answer.StatusCode/100 == 2 {
			w.Untimed, w.Retried = answer.StatusCode == http.StatusAccepted, answer.StatusCode == http.StatusOK
			w.Saved, w.SaidReal, w.Cloudlet = time.Now(), answer.Header.Get("Crest-Exercise") == "", at.ID
			note(s.run, &s.Words, *w)
			return
		}
	}
}

// direct plays the technician.
func (s *season) direct(ctx context.Context, faults *sync.WaitGroup) {
	dice, backup := s.dice(forSeason), filepath.Join(s.dir, "backup")
	backsUpIn, restoresIn := dice.IntN(seasonOperations), dice.IntN(2*seasonOperations)
	var export []byte
	s.Operations = []history.Played{newPlayed(operation.Unnamed, false)}
	for i := 0; ctx.Err() == nil; i++ {
		running := s.Operations[i]
		pause := func() { sleep.For(ctx, time.Duration(dice.Int64N(int64(s.For/seasonOperations)))) }
		pause()
		if export != nil {
			s.operate(ctx, s.stations[1], http.MethodPut, "/v1/transfer", export)
		}
		if export = nil; dice.IntN(2) == 0 {
			if export = s.carryOff(ctx); !running.Drill { // A real operation's reports would be real in the next too.
				s.operate(ctx, s.stations[1], http.MethodPut, "/v1/transfer", export)
				export = nil
			}
		}
		if i == backsUpIn {
			s.trouble(s.insist(ctx, "backup", backup))
		}
		if pause(); i == restoresIn {
			s.restore(ctx, map[bool]string{true: backup, false: "--empty"}[backsUpIn <= i])
		}
		if s.readCalls(ctx, i); i == seasonOperations-1 {
			return
		}
		next := newPlayed(fmt.Sprint("op", i+1), i+2 < seasonOperations && dice.IntN(3) > 0)
		s.start(ctx, dice, faults, i, next)
	}
}

func newPlayed(name string, drill bool) history.Played {
	return history.Played{Name: name, Drill: drill, Shown: map[string]bool{}, Reporters: map[int]uint64{}, SaysExercise: map[string]bool{}}
}

func (s *season) carryOff(ctx context.Context) []byte {
	all, _ := s.export(ctx, s.stations[0], "")
	var file []byte
	for line := range bytes.Lines(all) {
		if !bytes.Contains(line, []byte(`"photo`)) { // An export holds no photos, and a mirror would wait for them.
			file, s.copied[string(markPattern.Find(line))] = append(file, line...), true
		}
	}
	return file
}

// start ends the operation of a number. Before a drill it closes every real call, and otherwise some.
func (s *season) start(ctx context.Context, dice *rand.Rand, faults *sync.WaitGroup, ended int, next history.Played) {
	args, isReal := []string{"operation", "start", next.Name}, !s.Operations[ended].Drill
	if next.Drill {
		args = append(args, "--drill")
	} else if isReal {
		args = append(args, "--carry")
	}
	if isReal && next.Drill {
		s.sending.Lock()
		s.hushed.Store(true)
		s.sending.Unlock()
		defer s.hushed.Store(false)
	}
	for struck := false; ctx.Err() == nil; struck = true {
		for mark, id := range s.readCalls(ctx, ended) {
			if isReal && (next.Drill || !struck && mark[2] < 'i') {
				s.closedIn[mark] = s.Operations[ended].Name
				s.ask(ctx, http.MethodPost, "/v1/calls/"+id, `{"state": "closed", "by": "Ana"}`)
			}
		}
		if !struck {
			next.Asked = time.Now()
			s.strikeNow(ctx, dice, faults)
		}
		said, err := s.onFolder(ctx, append(args, "--wait", "0s")...)
		if s.say.Print(said); err == nil || s.isRunning(ctx, next.Name) {
			break
		}
		sleep.For(ctx, s.epoch()/10)
	}
	s.scene.Add(1)
	s.Operations = append(s.Operations, next)
}

// strikeNow has one of switchFaults begin within the next few seconds.
func (s *season) strikeNow(ctx context.Context, dice *rand.Rand, faults *sync.WaitGroup) {
	choice := slices.DeleteFunc(slices.Clone(s.kinds), func(k kind) bool { return !slices.Contains(switchFaults, k.name) })
	k := choice[dice.IntN(len(choice))]
	at := time.Now().Add(time.Duration(dice.Int64N(int64(time.Second))) >> dice.IntN(8) * 4)
	for _, node := range s.victims(k, dice) {
		b := blow{node, time.Duration(1 + dice.Int64N(int64(s.epoch()))), rand.New(rand.NewPCG(dice.Uint64(), 0))}
		faults.Go(func() { s.strike(ctx, 0, k, b, at) })
	}
}

func (s *season) restore(ctx context.Context, from string) {
	s.decisions.Lock()
	defer s.decisions.Unlock()
	s.say.Print("restoring the hubs from ", from)
	for _, p := range s.supervisor.Hubs {
		p.Kill()
		defer p.Revive()
	}
	sleep.For(ctx, time.Second)
	_, err := s.onFolder(ctx, "restore", from)
	s.trouble(err)
	s.Restored = true
}

// ask repeats a request until a hub that is in touch with a leader answers it. It returns nil for a refusal.
func (s *season) ask(ctx context.Context, method, path, body string) []byte {
	for i := 0; ctx.Err() == nil; i++ {
		hub := s.readers[i%len(s.readers)].hub.URL
		if ready, _, _ := s.exchange(ctx, http.MethodGet, hub+"/readyz", nil, nil); ready == http.StatusOK {
			switch status, answer, _ := s.exchange(ctx, method, hub+path, bearer(s.cluster.Token), bytes.NewReader([]byte(body))); status / 100 {
			case 2:
				return answer
			case 4:
				return nil
			}
		}
		sleep.For(ctx, time.Second)
	}
	s.trouble(fmt.Errorf("no hub answered %s %s", method, path))
	return nil
}

func (s *season) get(ctx context.Context, path string, into any) bool {
	return json.Unmarshal(s.ask(ctx, http.MethodGet, path, ""), into) == nil
}

func (s *season) listed(ctx context.Context) []operation.Listed {
	var reply struct{ Operations []operation.Listed }
	s.get(ctx, "/v1/operations", &reply)
	return reply.Operations
}

func (s *season) isRunning(ctx context.Context, name string) bool {
	return slices.ContainsFunc(s.listed(ctx), func(o operation.Listed) bool { return o.Name == name })
}

// readCalls notes those of an operation, and returns the ID of each open one by its Mark.
func (s *season) readCalls(ctx context.Context, number int) iter.Seq2[string, string] {
	o, ids := &s.Operations[number], map[string]string{}
	var page struct {
		Calls []struct{ ID, State, Text string }
	}
	s.get(ctx, "/v1/operations/"+o.Name+"/calls?state=all&limit=500", &page)
	o.Open = map[string]bool{}
	for _, row := range page.Calls {
		mark := markPattern.FindString(row.Text)
		if o.Shown[mark] = true; row.State != "closed" && mark != "" {
			o.Open[mark], ids[mark] = true, row.ID
		}
	}
	return maps.All(ids)
}

// settle returns once all is ranked, and every cloudlet follows.
func (s *season) settle(ctx context.Context) {
	for from := time.Now(); sleep.For(ctx, s.epoch()/5); {
		var status struct {
			Latest  struct{ Complete bool }
			Backlog struct {
				Epochs    int
				Cloudlets []any
			}
		}
		all := s.listed(ctx)
		if s.get(ctx, "/v1/status", &status) && time.Since(from) > s.epoch()+time.Minute && status.Latest.Complete &&
			status.Backlog.Epochs+len(status.Backlog.Cloudlets) == 0 && len(all) > 0 && len(all[len(all)-1].Unreached) == 0 {
			return
		}
	}
	s.trouble(errors.New("the cluster did not settle"))
}

func (s *season) readAll(ctx context.Context) {
	listed := s.listed(ctx)
	if len(listed) != len(s.Operations) {
		s.trouble(fmt.Errorf("the hubs list %d operations of %d", len(listed), len(s.Operations)))
		return
	}
	for i := range s.Operations {
		o, prefix := &s.Operations[i], "/v1/operations/"+listed[i].Name
		o.Started, o.SaysExercise["the list"] = listed[i].Started, listed[i].Drill
		s.readCalls(ctx, i)
		var all struct{ Epochs []int64 }
		if !s.get(ctx, prefix+"/epochs", &all) && !s.Restored {
			s.trouble(fmt.Errorf("%q cannot be read", o.Name))
		}
		for _, epoch := range all.Epochs {
			var r ranking.Ranking
			path := fmt.Sprint(prefix, "/rankings/", epoch)
			s.get(ctx, path, &r)
			for _, e := range r.Events {
				for scene := range seasonOperations {
					if e.Location != nil && math.Abs(e.Location.Lat-sceneLat(scene)) < 0.1 && e.Kind == "fire" {
						o.Reporters[scene] = max(o.Reporters[scene], e.Reporters)
					}
				}
			}
			o.SaysExercise[path] = bytes.Contains(s.ask(ctx, http.MethodGet, path+".cap", ""), []byte("<status>Exercise"))
		}
	}
	for _, at := range s.stations {
		s.Operations[len(listed)-1].SaysExercise["the form of "+at.ID] = bytes.Contains(s.operate(ctx, at, http.MethodGet, "/", nil), []byte("is an exercise"))
	}
	for i := range s.Words {
		w := &s.Words[i]
		w.ClosedIn, w.Copied = s.closedIn[w.Mark], s.copied[w.Mark]
		// A boot that never hears a hub cannot date its reports.
		rebooted := func(when func(time.Time) bool) bool {
			return slices.ContainsFunc(s.record.PowerCuts, func(c history.PowerCut) bool { return c.Node == w.Cloudlet && when(c.Off) })
		}
		w.Untimed = w.Untimed || rebooted(w.Saved.After) && (rebooted(w.Sent.Before) || w.Copied)
	}
}

// purge deletes every ended operation but one, which must still pass `crest verify`.
func (s *season) purge(ctx context.Context) {
	var faults sync.WaitGroup
	dice := s.dice(forSeason - 1)
	spared := dice.IntN(len(s.Operations))
	for i := range s.Operations[:len(s.Operations)-1] {
		if i != spared {
			s.strikeNow(ctx, dice, &faults)
			s.trouble(s.insist(ctx, "operation", "purge", s.Operations[i].Name))
			s.Operations[i].Purged = true
		}
	}
	faults.Wait()
	for isUnreached := func(o operation.Listed) bool { return len(o.Unreached) > 0 }; slices.ContainsFunc(s.listed(ctx), isUnreached); {
		if !sleep.For(ctx, s.epoch()/10) {
			s.trouble(errors.New("the purge did not reach every node"))
		}
	}
	s.settle(ctx)
	s.readCalls(ctx, len(s.Operations)-1)
}

func (s *season) search() {
	var sought []string
	for _, w := range s.Words {
		if first, _ := s.During(w); s.IsPlayed(w) && s.Operations[first].Purged {
			if sought = append(sought, w.Mark); w.Photo != nil {
				sought = append(sought, string(w.Photo))
			}
		}
	}
	s.Searched, s.Remains = len(sought), map[string]string{}
	for _, p := range slices.Concat(s.supervisor.Hubs, s.supervisor.Cloudlets, s.supervisor.Mirrors) {
		found, err := remains.Find(p.Dir, sought...)
		s.trouble(err)
		maps.Copy(s.Remains, found)
	}
}
