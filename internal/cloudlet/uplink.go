package cloudlet

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/contain"
	"crest/internal/base/entries"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/alarm"
	"crest/internal/cloudlet/carrier"
	"crest/internal/cloudlet/photoserver"
	"crest/internal/cloudlet/ranked"
	"crest/internal/cloudlet/store"
	"crest/internal/cloudlet/strays"
	"crest/internal/cloudlet/votes"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/rounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// diskPause is the time between attempts at a question, while the disk fails.
const diskPause = 500 * time.Millisecond

// uplink does the I/O for a rounds.Responder.
type uplink struct {
	log    *store.Store
	time   timeline
	link   rounds.Member
	health *health
	held   heldFiles
	book   bookFile
	saving sync.Mutex
	recent recentCounts
	photos *photoserver.Server
	strays *strays.Desk
	isPost bool
	// outdated is closed before the log stops being the one that the hub was told of.
	outdated <-chan struct{}
	// censuses is nil but on a link aside, which keeps them there.
	censuses map[entries.Digest]*tally.Census
	// abandoned means that a cache has lost votes, so that nothing counted since can be trusted.
	abandoned atomic.Bool

	// mu is held from the making of an answer to its sending, which keeps
	// answers in order.
	mu        sync.Mutex
	responder *rounds.Responder
	// newest is the latest task about the highest epoch, and answered that epoch which
	// is the highest to have had an answer.
	newest   *rounds.Task
	answered int64
	// offered is the last that was noted.
	offered ranked.Offer
	// votes serves the latest epochs. pastVotes, which is dropped when an epoch has
	// passed without its use, spares it the earlier ones.
	votes, pastVotes *votes.Cache
	pastUsedIn       int64
}

// newUplink derives everything afresh from the log, which may have been rewritten since the last one.
func newUplink(cfg *config.Cloudlet, health *health, responder *rounds.Responder, outdated <-chan struct{}) *uplink {
	log := health.log
	responder.ForgetLog()
	u := &uplink{log: log, time: log, health: health, outdated: outdated, held: heldFiles{cfg.Dir}, responder: responder}
	u.book.log, u.isPost = log, cfg.Post != nil && cfg.Post.Listen != ""
	responder.SetBook(u.book.load())
	u.votes = votes.New(health.voting(), cfg.ID, u.abandon)
	u.link = rounds.Member{Kbps: cfg.Kbps, Budget: cfg.BudgetBytes}
	u.recent = recentCounts{log: log, producer: cfg.ID, rules: health.rules.Load, onLoss: u.abandon}
	u.photos = photoserver.New(carrier.WithPreviews{Store: log}, &u.recent)
	u.strays = strays.New(log)
	calls := alarm.New(alarm.Options{Producer: cfg.ID, Log: log, Uplink: cfg.Uplink, Rules: health.rulesForSenders, Scheme: u.recent.newestScheme})
	calls.DayLow, calls.Room = health.dialer.DayLow, health.dialer.CallRoom
	health.alarm.Store(calls)
	return u
}

// abandon ends the link before a wrong count can be sent.
func (u *uplink) abandon() {
	u.abandoned.Store(true)
	if conn := u.health.conn.Load(); conn != nil {
		conn.Close()
	}
}

// run keeps a link open until ctx ends, or the uplink is abandoned.
func (u *uplink) run(ctx context.Context, dialer *link.Dialer) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	watch, stop := context.WithCancel(ctx)
	defer stop()
	watching.Go(func() { u.health.alarm.Load().Watch(watch) })
	for !u.abandoned.Load() {
		conn, err := dialer.Dial(ctx)
		if err == nil {
			u.health.conn.Store(conn)
			slog.Info("linked", "hub", conn.Peer())
			slog.Info("link ended", "hub", conn.Peer(), "cause", u.converse(ctx, conn))
		}
		select {
		case <-ctx.Done():
			return nil
		default:
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// converse answers the hub until the link ends.
func (u *uplink) converse(ctx context.Context, conn *link.Conn) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer conn.Close()
	if conn.Foreign() {
		return u.speakBase(ctx, conn, &tasks)
	}

	identity, lacking := u.log.Identity()
	hello := message.Hello{Log: identity, Damaged: lacking, Inherited: u.log.Inherited(), Starts: u.log.Starts(), Mirrored: u.log.Mirrored(), Instance: u.health.instance, Resumed: u.resumable()}
	hello.Link, hello.CanBeQuiet, hello.Window, hello.IsPost = rand.Uint32(), !u.isAside(), u.windowSize(), u.isPost
	hello.TakesParts = hello.CanBeQuiet
	if err := conn.SendUrgent(u.responder.Hello(hello)); err != nil {
		return err
	}
	tasks.Go(func() { u.photos.Serve(ctx, conn) })
	tasks.Go(func() { u.health.serveDispatches(ctx, conn, u.streamCalls, u.handlers()) })
	next := func() ([]byte, error) {
		if resumed := hello.Resumed; resumed != nil {
			hello.Resumed = nil
			return resumed.Encode(), nil
		}
		return conn.Receive(ctx)
	}
	for intact := true; ; {
		data, err := next()
		if err != nil {
			return err
		}
		words := u.health.words.Load()
		got, err := u.receive(conn, data)
		changesSets := got.Task != nil && (got.Task.ChangesSlots() || got.Task.Committed != nil || u.health.words.Load() != words)
		if err == nil && got.Results != nil {
			changesSets, err = u.keepResults(ctx, got.Results)
		}
		if changesSets {
			tasks.Go(u.saveSets)
		}
		if got.Task != nil {
			u.noteRanked(got.Task.Ranked())
		}
		if got.Task != nil && u.log.Site() == nil {
			u.learnSite(ctx, got.Task)
		}
		switch task := got.Task; {
		case err != nil:
			return err
		case got.Download != nil:
			tasks.Go(func() { u.install(ctx, conn, got.Download) })
		case task == nil:
		case intact && u.passesThrough(ctx, task.Check):
			tasks.Go(func() { u.answer(ctx, conn, task) })
		case ctx.Err() != nil:
			return ctx.Err()
		default:
			intact = false
			u.refuse(conn, task, ranking.DataLost)
		}
	}
}

// resumable returns the question that a new link should answer unasked, or nil.
func (u *uplink) resumable() *message.Question {
	now, _ := u.time.Now()
	q := u.responder.Resumable(now)
	if q != nil && q.Check != nil {
		if hash, err := u.log.Hash(q.Check.Cut); err != nil || hash != q.Check.Hash {
			return nil
		}
	}
	return q
}

func (u *uplink) receive(conn *link.Conn, data []byte) (rounds.Received, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	got, err := u.responder.Receive(data)
	task := got.Task
	switch {
	case err != nil || got.Download != nil || got.Results != nil:
		return got, err
	case task == nil:
		return got, conn.Send(got.Receipt)
	}
	if task.Committed != nil {
		u.health.committed.Store(task.Committed)
	}
	u.recent.setQuiet(task.Fetch != nil)
	if was := u.newest; task.IsStanding() || task.Fetch == nil && (was == nil || task.Epoch >= was.Epoch) {
		if u.newest = task; was == nil || was.Rules != task.Rules || was.Words != task.Words {
			u.health.rules.Store(cmp.Or(u.health.inherited.Load(), task.Words).With(task.Rules))
			u.health.words.Store(task.Words)
			u.health.frame.Store(task.Rules)
		}
	}
	return got, nil
}

// learnSite has the log keep the site that a hub gives for the running epoch. One that fails is tried again with the next task.
func (u *uplink) learnSite(ctx context.Context, task *rounds.Task) {
	now, known := u.time.Now()
	if site := task.Rules.Site(u.health.id); site != nil && known && task.Epoch >= task.Rules.Settings.EpochOf(now)-1 {
		_ = u.log.LearnSite(ctx, report.Site(*site))
	}
}

// saveSets keeps the newest frames and schemes for the next start, while the answer goes ahead.
func (u *uplink) saveSets() {
	u.saving.Lock()
	defer u.saving.Unlock()
	u.mu.Lock()
	sets := u.responder.Sets()
	u.mu.Unlock()
	u.held.saveSets(sets, u.health.words.Load())
}

// install builds a new vocabulary while the rounds go on by the old one.
func (u *uplink) install(ctx context.Context, conn *link.Conn, download *rounds.Download) {
	v, err := download.Build()
	u.mu.Lock()
	newest := u.newest
	if u.mu.Unlock(); err == nil && newest != nil {
		err = u.takeNotes(ctx, conn, newest)
	}
	if err != nil {
		slog.Warn("cannot take new rules", "error", err)
		conn.Close()
		return
	}
	u.held.saveVocabulary(v, download.Beside) // before a ranking can read by it
	u.mu.Lock()
	u.health.inherited.Store(nil)
	err = conn.Send(u.responder.Install(download, v))
	u.mu.Unlock()
	if err != nil {
		conn.Close()
	}
}

// passesThrough reports whether the log still holds all that the hub knows it held.
// It waits for a read that can tell.
func (u *uplink) passesThrough(ctx context.Context, check *message.Check) bool {
	if check == nil {
		return true
	}
	hash, err := u.log.Hash(check.Cut)
	for err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrCorrupt) {
		if !sleep.For(ctx, diskPause) {
			return false
		}
		hash, err = u.log.Hash(check.Cut)
	}
	if err == nil && hash == check.Hash {
		u.time.Counted(check.Cut)
		return true
	}
	slog.Error("the log lacks reports that the hub has counted: restore its folder, or run `crest accept-loss`",
		"counted", check.Cut, "held", u.log.Head())
	return false
}

// answer waits for the task's cut, and answers it or refuses. After a standing task it goes on with the next.
func (u *uplink) answer(ctx context.Context, conn *link.Conn, task *rounds.Task) {
	wanted := func() bool {
		u.mu.Lock()
		defer u.mu.Unlock()
		return u.responder.Current(task)
	}
	for ; task != nil && ctx.Err() == nil; task = u.next(task) {
		if reason := persevere(ctx, task.Epoch, wanted, func() error { return u.tryAnswer(ctx, conn, task) }); reason != "" {
			u.refuse(conn, task, reason)
		}
	}
}

// persevere tries until there is an answer, or a reason that there can be none. A hub keeps a
// refusal, so a disk's error, which may pass, is no reason: the cloudlet is late meanwhile.
func persevere(ctx context.Context, epoch int64, wanted func() bool, try func() error) ranking.Reason {
	for first := true; ; first = false {
		switch err := try(); {
		case err == nil || ctx.Err() != nil || errors.Is(err, store.ErrPaused): // The link is ending.
			return ""
		case errors.Is(err, store.ErrCorrupt): // The repair ends the link, and with it the refusal.
			slog.Error("cannot read the log", "epoch", epoch, "error", err)
			return ranking.DataLost
		case errors.Is(err, store.ErrNoClock):
			slog.Warn("cannot place a cut", "epoch", epoch, "error", err)
			return ranking.Clock
		case first:
			slog.Error("cannot answer the hub until the disk works", "epoch", epoch, "error", err)
		}
		if !sleep.For(ctx, diskPause) || !wanted() {
			return ""
		}
	}
}

func (u *uplink) tryAnswer(ctx context.Context, conn *link.Conn, task *rounds.Task) error {
	var preparing sync.WaitGroup
	defer preparing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := u.takeNotes(ctx, conn, task); err != nil {
		return err
	}
	if task.IsLookup() {
		return u.lookUp(ctx, conn, task)
	}
	preparing.Go(func() { u.keepUp(ctx, task) })
	cuts, err := u.earlierCuts(ctx, task)
	if err == nil {
		err = u.takeCensuses(ctx, conn, task, cuts)
	}
	if s := task.Rules.Settings; err == nil && task.At() == tally.Late {
		cuts.Cut, err = u.time.AgeCutAt(ctx, task.Due(s), s.Epoch())
		cuts.Cut = max(cuts.Cut, cuts.LearnCut)
	}
	if err == nil && task.At() == tally.Final {
		earlier := cuts
		preparing.Go(func() { u.prepare(ctx, conn, task, earlier) })
		if cuts.Cut, err = u.time.CutAt(ctx, task.Rules.Settings.End(task.Epoch)); err == nil {
			err = u.takeCensuses(ctx, conn, task, cuts) // Reports may have been carried in since the learning cut.
		}
	}
	if err == nil && task.IsStanding() {
		err = cmp.Or(u.awaitTurn(ctx, task), u.awaitHub(ctx))
	}
	if err != nil {
		return err
	}
	return u.answerAt(conn, task, cuts)
}

// earlierCuts makes the cuts before the epoch's own durable.
func (u *uplink) earlierCuts(ctx context.Context, task *rounds.Task) (cuts ranking.Cuts, err error) {
	cuts = tally.EarlyCuts(task.Rules, task.Epoch, func(t time.Time) (cut uint64) {
		if err == nil {
			cut, err = u.time.AgeCutAt(ctx, t, task.Rules.Settings.Epoch())
		}
		return cut
	})
	return cuts, err
}

// window returns a task's votes. The caller holds u.mu.
func (u *uplink) window(task *rounds.Task, cuts ranking.Cuts) (*tally.Window, error) {
	window, err := u.cacheFor(task).Window(task.Reader, cuts, task.At())
	if err != nil {
		return nil, err
	}
	return task.Closed(window), nil
}

// cacheFor returns the votes that serve a task's epoch. The caller holds u.mu.
func (u *uplink) cacheFor(task *rounds.Task) *votes.Cache {
	if u.answered = max(u.answered, task.Epoch); task.Epoch >= u.answered-1 || task.Rules.Settings.Window == rules.WindowAll {
		if u.answered > u.pastUsedIn+1 {
			u.pastVotes = nil
		}
		return u.votes
	}
	if u.pastUsedIn = u.answered; u.pastVotes == nil {
		u.pastVotes = votes.New(u.health.voting(), u.health.id, u.abandon)
	}
	return u.pastVotes
}

// prepare counts ahead while a push waits for the cut: at once, which also lets
// the photo server find an event's reports, and the more often the nearer the cut is.
func (u *uplink) prepare(ctx context.Context, conn *link.Conn, task *rounds.Task, cuts ranking.Cuts) {
	for first := true; task.Prepares() && u.countSoFar(conn, task, cuts, first); first = false {
		if wait, again := task.NextLook(u.until(task)); !again || !sleep.For(ctx, wait) {
			return
		}
	}
}

// until returns the time left until a task's cut, or zero if the hub's clock is unknown.
func (u *uplink) until(task *rounds.Task) time.Duration {
	now, known := u.time.Now()
	if !known {
		return 0
	}
	return task.Due(task.Rules.Settings).Sub(now)
}

// keepUp reads reports as they come while a task waits for its cut, the more often the nearer
// that is. Reading takes ten times as long as counting, and would otherwise hold up the answer.
func (u *uplink) keepUp(ctx context.Context, task *rounds.Task) {
	const shortest, longest = 50 * time.Millisecond, 2 * time.Second
	for more, pause := false, longest; ctx.Err() == nil; pause = min(2*pause, longest) {
		left := u.until(task)
		if left <= shortest || !more && !sleep.For(ctx, min(max(left/4, shortest), pause)) {
			return
		}
		if more { // In a flood, what was read for the calls is not kept for long.
			pause = shortest
		}
		_, moved := u.log.Position()
		u.mu.Lock()
		current := u.responder.Current(task)
		more = current && u.votes.ReadAhead(task.Reader)
		if u.mu.Unlock(); !current || !more && !sleep.TickOr(ctx, 0, moved) {
			return
		}
	}
}

// countSoFar reports whether it could. A log that cannot be read is reported with the answer.
func (u *uplink) countSoFar(conn *link.Conn, task *rounds.Task, cuts ranking.Cuts, first bool) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if cuts.Cut = u.log.Head(); !u.responder.Current(task) || u.until(task) <= 0 {
		return false
	}
	window, err := u.window(task, cuts)
	if err != nil {
		return false
	}
	left := u.until(task)
	counted := u.countSafely(task, func() {
		if draft, urgent := u.responder.Prepare(task, window, u.link, left); draft != nil {
			send(conn, draft, urgent)
		}
	})
	if !counted {
		return false
	}
	if task.Sums != nil && (first || left > time.Second) { // what the photo server then sends must be off the link by the cut
		u.recent.add(task.Epoch, task.Under, window)
	}
	return true
}

func (u *uplink) answerAt(conn *link.Conn, task *rounds.Task, cuts ranking.Cuts) error {
	hash, err := u.log.Hash(tally.Stop(cuts, task.At()))
	if err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.responder.Current(task) {
		return nil
	}
	window, err := u.window(task, cuts)
	if err != nil {
		return err
	}
	u.time.Counted(cuts.Cut) // A merge that begins after the next check knows of it.
	if err := u.checkCurrent(); err != nil {
		return err
	}
	if task.Sums != nil {
		u.recent.add(task.Epoch, task.Under, window)
	} else if task.Fetch != nil && task.At() == tally.Final && cuts.Cut == tally.Start(cuts) {
		u.recent.addEmpty(task.Epoch, cuts.Cut)
	}
	u.countSafely(task, func() {
		answer := u.responder.Answer(task, window, hash)
		copied := u.responder.Copy(task, answer, -u.until(task))
		if copied != nil {
			conn.Stagger()
		}
		send(conn, answer, task.Urgent)
		if copied != nil {
			conn.RepeatIfLate()
			conn.CopyToSuccessor(copied, task.Fetch != nil) // Most cloudlets that send votes have few.
			u.responder.NoteSuccessor(conn.HasSuccessor())
		}
	})
	if task.At() == tally.Final {
		u.noteOffer(ranked.Offer{Epoch: task.Epoch, Cut: cuts.Cut, Hash: hash})
	}
	return nil
}

// checkCurrent fails once the log is no longer the one that the hub was told of.
func (u *uplink) checkCurrent() error {
	select {
	case <-u.outdated:
		return store.ErrPaused
	default:
		return nil
	}
}

// countSafely reports whether count ended without a panic. After one the task has no answer,
// so the hub lists the cloudlet as missing, while reports and calls go on. The caller holds u.mu.
func (u *uplink) countSafely(task *rounds.Task, count func()) bool {
	err := contain.Run(func() error { count(); return nil })
	if err != nil {
		u.responder.ForgetSums()
		slog.Error("cannot count the reports for the hub; this is a bug in crest", "epoch", task.Epoch, "error", err)
	}
	return err == nil
}

func (u *uplink) refuse(conn *link.Conn, task *rounds.Task, reason ranking.Reason) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.responder.Current(task) {
		send(conn, u.responder.Refuse(task, reason), task.Urgent)
	}
}

// send ends the link if the answer cannot be sent, since the two ends would no
// longer agree on what has been said.
func send(conn *link.Conn, answer []byte, urgent bool) {
	transmit := conn.Send
	if urgent {
		transmit = conn.SendUrgent
	}
	if transmit(answer) != nil {
		conn.Close()
	}
}
