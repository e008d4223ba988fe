package membership

import (
	"context"
	"sync"
	"time"

	"crest/internal/hub/consensus"
	"crest/internal/hub/edge"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/link"
)

// Service is the membership of a hub that runs.
type Service struct {
	*Keeper
	Ledger    *ledger.Ledger
	Clock     *fleetclock.Clock
	Router    *edge.Router
	StartedAt time.Time
	// Network, Port and Node are nil at a lone hub. Join sets them.
	Network *peers.Network
	Port    *link.Port
	Node    *consensus.Node

	// joined is closed when a lone hub has been given another. joining admits one such change.
	joined  chan struct{}
	joining sync.Mutex
}

// NewService returns that of a lone hub, until Join.
func NewService(k *Keeper, l *ledger.Ledger, clock *fleetclock.Clock, router *edge.Router) *Service {
	return &Service{Keeper: k, Ledger: l, Clock: clock, Router: router, StartedAt: time.Now(), joined: make(chan struct{})}
}

// Join makes the hub one of several, and answers them. hasSortedCalls says whether it could serve their readers.
func (s *Service) Join(network *peers.Network, port *link.Port, hasSortedCalls func() bool) {
	s.Network, s.Port = network, port
	s.Node = consensus.New(consensus.Options{
		Dir: s.Config.Dir, Network: network, Ledger: s.Ledger, Witness: s.Witness, OnClocks: s.Clock.Hear, Clocks: s.Clock.Tell,
		SaveRoster: s.takeRoster, Sorted: hasSortedCalls, CheckFleet: s.checkNoneStranded, HandOverFleet: s.handOverFleet, IsFinal: s.recoveryIsFinal,
	})
	s.Router.Network, s.Router.Leader = network, func() string { return s.Node.Status().Leader }
	askIntroduction.Serve(network, s.introduceLeader)
	signReturn.Serve(network, s.signHere)
	signedRosterOf.Serve(network, s.signRoster)
}

// Run tells hubs that have missed a change of the roster, until ctx ends. It needs Join. isLevel says whether the ledger is the one that the hubs share.
func (s *Service) Run(ctx context.Context, isLevel func() bool) {
	var running sync.WaitGroup
	running.Go(func() { s.Network.ForEach(ctx, s.remindFounder) })
	running.Go(func() { s.keepVerdict(ctx, isLevel) })
	running.Wait()
}
