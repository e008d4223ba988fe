package hub

import (
	"bufio"
	"context"
	"errors"

	"crest/internal/hub/peers"
	"crest/internal/link"
	"crest/internal/photo"
)

type albumRequest struct {
	Cloudlet string
	Album    photo.Album
}

var albumOfLeader = peers.Method[albumRequest, photo.Leaf]("/album")

// albums returns a function that gets a photo of a call through whichever hub has the links.
func (h *hub) albums() func(context.Context, string, photo.Album) (photo.Leaf, error) {
	network := h.asker.network
	if network != nil {
		albumOfLeader.Serve(network, func(r albumRequest) (photo.Leaf, error) { return h.links.Load().leaf(context.Background(), r) })
	}
	return func(ctx context.Context, cloudlet string, album photo.Album) (photo.Leaf, error) {
		if links := h.links.Load(); links != nil || network == nil {
			return links.leaf(ctx, albumRequest{cloudlet, album})
		}
		ctx, cancel := context.WithTimeout(ctx, askFor)
		defer cancel()
		return albumOfLeader.Await(ctx, network, h.asker.leader(), albumRequest{cloudlet, album})
	}
}

// leaf uses the photos' lane, so it waits behind rankings and calls.
func (l *links) leaf(ctx context.Context, r albumRequest) (photo.Leaf, error) {
	if l == nil {
		return photo.Leaf{}, errNoLeader
	}
	conn, linked := l.newest.Load(r.Cloudlet)
	if !linked {
		return photo.Leaf{}, errors.New("the cloudlet has no link")
	}
	ctx, cancel := context.WithTimeout(ctx, askFor/2)
	defer cancel()
	stream, err := conn.(*link.Conn).OpenBulk(ctx)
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
