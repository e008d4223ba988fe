package fleetquery

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/excerpt"
	"crest/internal/hub/edge"
	"crest/internal/hub/peers"
	"crest/internal/hub/steward"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/model/lifeline"
)

const (
	// Audits get one part in auditShare of a link's budget. A piece holds up the calls behind it for at most pieceTime.
	auditShare = 6
	pieceTime  = 500 * time.Millisecond
	// pieceOverhead is about what its question, headers and acknowledgements cost.
	pieceOverhead = 150
)

var errNoRoom = errors.New("its budget has no room just now")

const excerptAtLeader peers.Method[excerptRequest, excerptReply] = "/excerpt"

type excerptRequest struct {
	Cloudlet string
	excerpt.Question
}

// excerptReply tells a refusal, which will last, from an error.
type excerptReply struct {
	excerpt.Piece
	Refusal dispatch.Refusal
}

// excerpts returns a function that fetches a piece of a cloudlet's log, on what rankings and calls leave of its link.
func (s *Service) excerpts() func(context.Context, string, excerpt.Question) (excerpt.Piece, error) {
	var paces sync.Map // by cloudlet and link
	epoch := s.Ledger.FirstRules().Settings.Epoch()
	ask := edge.AtLeader(s.Router, excerptAtLeader, examinePatience, func(ctx context.Context, l *edge.Links, r excerptRequest) (reply excerptReply, _ error) {
		m, _ := s.Ledger.Member(r.Cloudlet)
		size := int(min(int64(m.Kbps*1000/8*pieceTime.Seconds())+1, m.BudgetBytes/auditShare/2, 32<<10))
		pace, _ := paces.LoadOrStore(config.Enrolled{ID: m.ID, Uplink: m.Uplink}, rate.NewLimiter(rate.Limit(float64(m.BudgetBytes/auditShare)/epoch.Seconds()), size+pieceOverhead))
		if !s.awaitTurn(ctx, l, m.ID, pace.(*rate.Limiter)) {
			return reply, errNoRoom
		}
		// Photos can keep a link busy for good. There an audit goes at a quarter of its pace, which leaves the calls their margin.
		if u := l.Listener.Usage(m.ID); 2*u.ReceivedEpoch >= u.BudgetBytes {
			pace.(*rate.Limiter).ReserveN(time.Now(), size+pieceOverhead)
			size = (size + 1) / 2
		}
		answer, err := l.Ask(ctx, m.ID, dispatch.RawReports, r.Encode(size))
		if errors.As(err, &reply.Refusal) {
			return reply, nil
		} else if errors.Is(err, edge.ErrOtherRelease) {
			return reply, err
		} else if ctx.Err() != nil {
			return reply, errNoRoom
		} else if err != nil {
			return reply, steward.ErrUnlinked
		}
		reply.Piece, err = excerpt.DecodePiece(answer)
		return reply, err
	})
	return func(ctx context.Context, cloudlet string, q excerpt.Question) (excerpt.Piece, error) {
		reply, err := ask(ctx, excerptRequest{cloudlet, q})
		if reply.Refusal != "" {
			err = reply.Refusal
		}
		return reply.Piece, err
	}
}

// awaitTurn takes a piece's turn on a link, between two cuts, while no call waits for it and under half of its daily cap is spent.
// It leaves half of ctx's time for the answer.
func (s *Service) awaitTurn(ctx context.Context, l *edge.Links, cloudlet string, pace *rate.Limiter) bool {
	epoch := s.Ledger.FirstRules().Settings.Epoch()
	ctx, cancel := context.WithTimeout(ctx, examinePatience/2)
	defer cancel()
	for ok := true; ok; ok = sleep.For(ctx, min(epoch/16, 250*time.Millisecond)) {
		u := l.Listener.Usage(cloudlet)
		_, waiting := s.Calls.Counts()
		hasRoom := waiting[cloudlet] == 0 && (u.DailyBytes == 0 || 2*u.ReceivedDay < u.DailyBytes)
		if hasRoom && lifeline.BetweenCuts(s.Now(), epoch) && pace.AllowN(time.Now(), pace.Burst()) {
			return true
		}
	}
	return false
}
