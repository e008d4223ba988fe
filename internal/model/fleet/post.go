package fleet

import (
	"fmt"
	"net/netip"
	"slices"

	"crest/internal/model/config"
)

// meshes reports whether two cloudlets share a terminal or a neighbourhood.
func (f *Fleet) meshes(a, b Producer) bool {
	return a.UplinkID != "" && a.UplinkID == b.UplinkID || slices.ContainsFunc(f.Neighbours, func(group Neighbourhood) bool {
		return group[a.ID].IsValid() && group[b.ID].IsValid()
	})
}

// postOf returns the first post that a cloudlet shares a mesh with, which is itself if it is one.
func (f *Fleet) postOf(p Producer) (post Producer, found bool) {
	if p.Post.IsValid() {
		return p, true
	}
	if i := slices.IndexFunc(f.Producers, func(other Producer) bool { return other.Post.IsValid() && f.meshes(p, other) }); i >= 0 {
		return f.Producers[i], true
	}
	return post, false
}

// PostOf returns a cloudlet's settings for its mesh's post, or nil if it has none. enrolled follows Producers.
func (f *Fleet) PostOf(p Producer, enrolled []config.Enrolled) *config.Post {
	post, found := f.postOf(p)
	if !found {
		return nil
	}
	if post.ID != p.ID {
		i := slices.IndexFunc(enrolled, func(e config.Enrolled) bool { return e.ID == post.ID })
		return &config.Post{Address: post.Post.String(), PublicKey: enrolled[i].PublicKey}
	}
	own := &config.Post{Listen: listenFor(p.Post)}
	for i, member := range f.Producers {
		if its, _ := f.postOf(member); its.ID == p.ID && member.ID != p.ID {
			own.Members = append(own.Members, enrolled[i])
		}
	}
	return own
}

// listenFor returns all of a machine's addresses, since its network may come up after the cloudlet.
func listenFor(own netip.AddrPort) string {
	if own.Addr().IsLoopback() {
		return own.String()
	}
	return fmt.Sprint(":", own.Port())
}

func (f *Fleet) validatePosts() error {
	for _, p := range f.Producers {
		switch {
		case !p.Post.IsValid():
		case p.Post.Port() == 0 || p.Post.Addr().IsUnspecified():
			return fmt.Errorf(`the "post" of %s is not an address like 10.1.0.7:7071`, p.ID)
		case !slices.ContainsFunc(f.Producers, func(other Producer) bool { return other.ID != p.ID && f.meshes(p, other) }):
			return fmt.Errorf(`%s is a "post", but shares no "uplink" and no group of "neighbours" with another cloudlet`, p.ID)
		case slices.ContainsFunc(f.Neighbours, func(group Neighbourhood) bool { return group[p.ID].Port() == p.Post.Port() }):
			return fmt.Errorf(`%s has the port %d as a neighbour too; give its "post" another`, p.ID, p.Post.Port())
		}
	}
	return nil
}
