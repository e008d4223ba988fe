package fleetquery

import (
	"bufio"
	"context"
	"errors"

	"crest/internal/hub/edge"
	"crest/internal/hub/peers"
	"crest/internal/photo"
)

type albumRequest struct {
	Cloudlet string
	Album    photo.Album
}

var albumOfLeader = peers.Method[albumRequest, photo.Leaf]("/album")

// Albums returns a function that gets a photo of a call through whichever hub has the links.
func (s *Service) Albums() func(context.Context, string, photo.Album) (photo.Leaf, error) {
	network := s.Router.Network
	if network != nil {
		albumOfLeader.Serve(network, func(r albumRequest) (photo.Leaf, error) { return fetchLeaf(context.Background(), s.Router.Links(), r) })
	}
	return func(ctx context.Context, cloudlet string, album photo.Album) (photo.Leaf, error) {
		if links := s.Router.Links(); links != nil || network == nil {
			return fetchLeaf(ctx, links, albumRequest{cloudlet, album})
		}
		ctx, cancel := context.WithTimeout(ctx, edge.LongestAsk)
		defer cancel()
		return albumOfLeader.Await(ctx, network, s.Router.Leader(), albumRequest{cloudlet, album})
	}
}

// fetchLeaf uses the photos' lane, so it waits behind rankings and calls.
func fetchLeaf(ctx context.Context, l *edge.Links, r albumRequest) (photo.Leaf, error) {
	if l == nil {
		return photo.Leaf{}, edge.ErrNoLeader
	}
	conn, linked := l.Newest(r.Cloudlet)
	if !linked {
		return photo.Leaf{}, errors.New("the cloudlet has no link")
	}
	ctx, cancel := context.WithTimeout(ctx, edge.LongestAsk/2)
	defer cancel()
	stream, err := conn.OpenBulk(ctx)
	if err != nil {
		return photo.Leaf{}, err
	}
	defer stream.Abort()
	defer context.AfterFunc(ctx, stream.Abort)()
	if err := errors.Join(photo.WriteRequest(stream, r.Album), stream.Close()); err != nil {
		return photo.Leaf{}, err
	}
	return photo.ReadLeaf(bufio.NewReader(stream))
}
