package operations

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"crest/internal/cloudlet/status"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
)

// roomLacking gives the bytes that a hub's disk lacks for ending the operation.
const roomLacking peers.Method[struct{}, int64] = "/room-to-begin"

// tellRoom answers the other hubs' checkRoom.
func (s *Service) tellRoom() {
	if network := s.Members.Network; network != nil {
		roomLacking.Serve(network, func(struct{}) (int64, error) { return s.Ledger.RoomLackingToBegin() })
	}
}

// checkRoom refuses a start that a running hub could not carry out. Once that is committed, the hub would stop at it in every run.
func (s *Service) checkRoom(ctx context.Context) error {
	var asking errgroup.Group
	if network := s.Members.Network; network != nil {
		for _, id := range network.Others() {
			asking.Go(func() error {
				lacking, _ := roomLacking.Call(ctx, network, id, struct{}{}) // A hub that is down must not hold up a storm.
				return refuseIfLacking(id, lacking)
			})
		}
	}
	asking.Go(func() error {
		lacking, err := s.Ledger.RoomLackingToBegin()
		if err != nil {
			return err
		}
		return refuseIfLacking(s.Config.ID, lacking)
	})
	return asking.Wait()
}

func refuseIfLacking(hub string, lacking int64) error {
	if lacking == 0 {
		return nil
	}
	return &ledger.Conflict{Reason: fmt.Sprintf("hub %s has no room to seal the running operation; free %s more on its disk, and try again", hub, status.Bytes(lacking))}
}
