package torture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/ops/cluster"
)

const (
	// startPatience bounds the wait for a new cluster.
	startPatience = 2 * time.Minute
	// The clients' habits are given for epochs up to shortEpoch, and slow down with longer ones.
	shortEpoch     = 5 * time.Second
	poll           = 100 * time.Millisecond
	requestTimeout = 2 * time.Second
)

// Load describes the clients.
type Load struct {
	Seed uint64
	// For is how long faults may last. The load goes on until the cluster has recovered.
	For time.Duration
	// Rate is in reports a second.
	Rate float64
	// Stretch, if it is above 1, makes faults, rulings and reading so many times rarer, for a run of days.
	Stretch int
	// Denials is the share of reports that deny their scene's trouble.
	Denials float64
	// Splits adds a scene with two halves, which a commander splits and joins by turns.
	Splits bool
	// Districts means that the cluster has those of writeDistricts.
	Districts bool
	// Skew and Slack are as in history.Record.
	Skew, Slack time.Duration
	// Progress is told of each fault and phase.
	Progress io.Writer `json:"-"`

	// firstRanking is how long a new cluster may take to publish, if that is known.
	firstRanking time.Duration
}

// run is a recording in progress.
type run struct {
	Load
	cluster *cluster.Cluster
	client  *http.Client
	say     *log.Logger
	readers []*reader
	// travels means that some fault has travellers.
	travels bool
	// requestTimeout replaces the usual one, if it is longer.
	requestTimeout time.Duration

	// decisions is held for reading by whatever changes the ledger, and for
	// writing from a backup until its restore.
	decisions sync.RWMutex

	mu     sync.Mutex
	record *history.Record
	desks  []*desk
	probes []probe
	// wanted lists the previews whose full-size photo has been asked for.
	wanted []string
	// ruled holds the IDs that rulings have named, and quiet the scenes that nobody reports for now.
	ruled map[string]bool
	quiet map[int]bool
	// rulings counts those that were sent.
	rulings int
}

// Attach loads and records a running cluster that holds no reports yet. It
// injects no faults.
func Attach(ctx context.Context, c *cluster.Cluster, load Load) (*history.Record, error) {
	r, err := newRun(ctx, c, load)
	if err != nil {
		return nil, err
	}
	r.record.Attached = true
	return r.play(ctx, func(ctx context.Context) { sleep.For(ctx, load.For) })
}

func newRun(ctx context.Context, c *cluster.Cluster, load Load) (*run, error) {
	if load.Rate <= 0 || len(c.Cloudlets) == 0 {
		return nil, errors.New("there is nothing to record: give a --rate above 0, and at least one cloudlet")
	}
	r := &run{
		Load: load, cluster: c, say: log.New(load.Progress, "", log.Ltime|log.Lmicroseconds|log.LUTC),
		ruled: map[string]bool{}, quiet: map[int]bool{},
		client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}},
		record: &history.Record{Seed: load.Seed, Skew: load.Skew, Slack: load.Slack, Scenes: scenes(), Natures: natures(), Confirmed: map[string]time.Time{}},
	}
	if load.Splits {
		addWideScene(r.record)
	}
	if load.Districts {
		r.record.Districts, r.record.DistrictK = districts(), districtK
	}
	for _, node := range c.Cloudlets {
		if node.URL == "" {
			return nil, fmt.Errorf(`%s has no "url" in %s; add the address that takes its reports`, node.ID, cluster.File)
		}
		r.desks = append(r.desks, &desk{cloudlet: node.ID, url: node.URL, token: node.Token})
		r.record.Cloudlets = append(r.record.Cloudlets, node.ID)
	}
	for _, node := range c.Hubs {
		r.readers = append(r.readers, &reader{run: r, hub: node, pictured: map[string]string{}, said: map[string]bool{}, read: map[history.Edition]*history.Ranking{}})
		r.record.Hubs = append(r.record.Hubs, node.ID)
	}
	return r, r.learnSettings(ctx)
}

// learnSettings asks a hub for the epoch, the window and k.
func (r *run) learnSettings(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startPatience+r.firstRanking)
	defer cancel()
	for i := 0; ; i++ {
		var steps stepList
		err = r.readers[i%len(r.readers)].get(ctx, "/v1/steps", &steps)
		for _, step := range steps.Steps {
			if slices.ContainsFunc(step.Producers, func(p history.Producer) bool { return p.Cut > 0 }) {
				return errors.New("the cluster already holds reports, which the judge could not account for; use a new one")
			}
		}
		for _, rules := range steps.Rules {
			r.record.Settings = rules.Settings
			return nil
		}
		if !sleep.For(ctx, max(poll, r.firstRanking/100)) {
			return fmt.Errorf("no hub has published a ranking; check that the cluster runs, with a short --epoch: %w", errors.Join(err, ctx.Err()))
		}
	}
}

// play runs the clients while disturb does, and then until the cluster has recovered.
func (r *run) play(ctx context.Context, disturb func(context.Context)) (*history.Record, error) {
	r.record.Began = time.Now()
	whole, cancel := context.WithCancel(ctx)
	defer cancel()
	loading, stopLoad := context.WithCancel(whole)
	defer stopLoad()
	// Rankings are timed by their first reading, so the hubs are watched through the audit.
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	var clients, watchers sync.WaitGroup
	clients.Go(func() { r.load(loading, whole) })
	for _, reader := range r.readers {
		watchers.Go(func() { reader.watch(watching) })
		watchers.Go(func() { reader.follow(watching) })
		clients.Go(func() { reader.inspect(loading) })
	}

	disturbing, stop := context.WithTimeout(whole, r.For+r.patience())
	// Rulings stop with the faults, so that no ID changes while the hubs are read at the end.
	clients.Go(func() { r.command(disturbing) })
	if r.Splits {
		clients.Go(func() { r.splitAndJoin(disturbing) })
	}
	clients.Go(func() { r.administer(disturbing) })
	clients.Go(func() { r.answerCalls(disturbing) })
	clients.Go(func() { r.feelUnwell(disturbing, whole) })
	clients.Go(func() { r.handleIncidents(disturbing) })
	clients.Go(func() { r.askInBursts(disturbing) })
	clients.Go(func() { r.askAtRandom(loading) })
	disturb(disturbing)
	stop()
	r.mu.Lock()
	r.record.Calm = time.Now()
	r.mu.Unlock()
	r.say.Print("the faults have stopped")
	if r.Slack == 0 { // Some epoch is then far enough from the faults to owe every cloudlet.
		sleep.For(whole, r.record.Rejoin()+2*r.epoch())
	}
	r.awaitRecovery(whole)
	r.askEveryHub(whole)
	r.record.Ended = time.Now()
	stopLoad()
	defer time.AfterFunc(r.patience(), cancel).Stop()
	clients.Wait()

	r.say.Print("sending every report again, and reading every hub again")
	r.audit(ctx)
	stopWatching()
	watchers.Wait()
	r.record.Watched = time.Now()
	r.record.Jump = (r.record.Watched.Round(0).Sub(r.record.Began) - r.record.Watched.Sub(r.record.Began)).Abs()
	r.readAllAgain(ctx)
	r.readLists(ctx)
	r.readOriginals(ctx)
	if ctx.Err() == nil {
		r.readCalls(ctx)
	}
	r.record.Interrupted = ctx.Err() != nil
	return r.record, ctx.Err()
}

// awaitRecovery returns once no hub has anything left to publish or to count. It is patient
// for as long as that keeps shrinking.
func (r *run) awaitRecovery(ctx context.Context) {
	fewest := math.MaxInt
	for least, shrank := math.MaxInt, time.Now(); least > 0 && time.Since(shrank) < r.patience() && sleep.For(ctx, poll); {
		owed := 0
		for _, reader := range r.readers {
			owed += reader.owes()
		}
		if owed == 0 && sleep.For(ctx, r.sweepEvery()) {
			r.mu.Lock()
			uncounted := r.record.Uncounted()
			r.mu.Unlock()
			if uncounted < fewest {
				fewest, shrank = uncounted, time.Now()
			}
			owed = min(uncounted, 1)
		}
		if owed < least {
			least, shrank = owed, time.Now()
		}
	}
}

func (r *run) epoch() time.Duration { return r.record.Settings.Epoch() }

// paced stretches a client's wait, so that it acts as often in a long epoch as in a short one.
func (r *run) paced(d time.Duration) time.Duration {
	return r.stretched(d) * max(1, r.epoch()/shortEpoch)
}

func (r *run) stretched(d time.Duration) time.Duration { return d * time.Duration(max(1, r.Stretch)) }

// sweepEvery is how often a hub's whole history is read.
func (r *run) sweepEvery() time.Duration { return r.paced(time.Second) }

// patience bounds every wait for a cluster that should be recovering.
func (r *run) patience() time.Duration { return r.paced(2 * time.Minute) }

// dice returns the seed's stream of random numbers for one purpose.
func (r *run) dice(purpose uint64) *rand.Rand { return rand.New(rand.NewPCG(r.Seed, purpose)) }

// The purposes.
const (
	forReports = iota
	forRulings
	forFaults
	forFleet
	forBans
	forCalls
	forQueries
	forLastQueries
	forSplits
	forIncidents
	forBursts
	forPleas
)

// note appends to one of the record's lists.
func note[T any](r *run, list *[]T, items ...T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, items...)
}

// exchange sends a request, and returns the answer's status and body.
func (r *run) exchange(ctx context.Context, method, url string, header http.Header, body io.Reader) (int, []byte, error) {
	response, data, err := r.roundTrip(ctx, method, url, header, body)
	if err != nil {
		return 0, nil, err
	}
	return response.StatusCode, data, nil
}

type reply struct {
	StatusCode int
	Header     http.Header
}

func (r *run) roundTrip(ctx context.Context, method, url string, header http.Header, body io.Reader) (reply, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, max(requestTimeout, r.requestTimeout))
	defer cancel()
	return r.awaitReply(ctx, method, url, header, body)
}

func (r *run) awaitReply(ctx context.Context, method, url string, header http.Header, body io.Reader) (reply, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return reply{}, nil, err
	}
	request.Header = header
	response, err := r.client.Do(request)
	if err != nil {
		return reply{}, nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return reply{response.StatusCode, response.Header}, data, err
}
