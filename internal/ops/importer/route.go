package importer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net/url"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/fleet"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

// Cloudlet is somewhere to send reports.
type Cloudlet struct {
	ID, URL string
	// Token lifts its limit on new reporters. An import from its own machine needs none.
	Token string
	// Site is nil if it is unknown.
	Site *geo.Point
	// Retired means that what it saves will not count.
	Retired bool
}

// At returns the cloudlet at an address, with or without the path of its API.
func At(address, token string) ([]Cloudlet, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is not a cloudlet's address: write it like http://127.0.0.1:8217", address)
	}
	base, _, _ := strings.Cut(address, reportsPath)
	return []Cloudlet{{ID: u.Host, URL: strings.TrimRight(base, "/"), Token: token}}, nil
}

// InCluster returns the cloudlets of the cluster in dir. It tells log if no hub says which are retired.
func InCluster(ctx context.Context, dir string, log io.Writer) ([]Cloudlet, error) {
	c, err := cluster.Load(dir)
	if err != nil {
		return nil, err
	}
	if c.Remote {
		return nil, fmt.Errorf("the cloudlets of %s run on machines of their own; name one with --to and --token", dir)
	}
	r, err := rules.Load(c.FirstRules())
	if err != nil {
		return nil, err
	}
	retired, err := retiredIn(ctx, c)
	if err != nil {
		fmt.Fprintf(log, "note: no hub says which cloudlets are retired (%v); if any is, import the file again once a hub answers\n", err)
	}
	var cloudlets []Cloudlet
	for _, node := range c.Cloudlets {
		cloudlets = append(cloudlets, Cloudlet{node.ID, node.URL, cmp.Or(node.Token, c.Token), r.Site(node.ID), retired[node.ID]})
	}
	return cloudlets, nil
}

// retiredIn includes the cloudlets whose keys are revoked.
func retiredIn(ctx context.Context, c *cluster.Cluster) (map[string]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTime)
	defer cancel()
	members, err := client.Choose(ctx, c.HubURLs(), c.Token).Fleet(ctx)
	retired := map[string]bool{}
	for _, m := range members {
		retired[m.ID] = m.Retired != nil || m.Revoked
	}
	return retired, err
}

// InFleet returns a fleet's cloudlets, for choosing among them. They have no addresses.
func InFleet(f *fleet.Fleet) []Cloudlet {
	cloudlets := make([]Cloudlet, len(f.Producers))
	for i, p := range f.Producers {
		cloudlets[i] = Cloudlet{ID: p.ID}
		if site := geo.FromDegrees(p.Lat, p.Lon); site != (geo.Point{}) {
			cloudlets[i].Site = &site
		}
	}
	return cloudlets
}

// router chooses a report's cloudlet from the row alone. A second run must
// choose the same, since only that cloudlet knows the report.
type router struct {
	cloudlets []Cloudlet
	byID      map[string]int
	// all and serving hold the positions of all cloudlets, and of those that are not retired.
	all, serving []int
}

func newRouter(cloudlets []Cloudlet) router {
	r := router{cloudlets: cloudlets, byID: map[string]int{}}
	for i, c := range cloudlets {
		r.byID[c.ID], r.all = i, append(r.all, i)
		if !c.Retired {
			r.serving = append(r.serving, i)
		}
	}
	return r
}

// takesOwn is false if the row names a producer that does not serve among several.
func (r router) takesOwn(it *item) bool {
	i, listed := r.byID[it.Producer]
	return it.Producer == "" || len(r.cloudlets) == 1 || listed && !r.cloudlets[i].Retired
}

// route returns a position in cloudlets. A reporter has a vote at each cloudlet, and only that
// one joins their messages. So their rows go by the reporter alone, whichever file they are in.
func (r router) route(it *item) int {
	it = it.first()
	i := r.choose(it, r.all, it.Reporter == "")
	if r.cloudlets[i].Retired {
		return r.choose(it, r.serving, it.Reporter == "")
	}
	return i
}

// formerRoute is where earlier releases sent a row.
func (r router) formerRoute(it *item) int { return r.choose(it.first(), r.all, true) }

func (r router) choose(it *item, among []int, byPosition bool) int {
	if i, listed := r.byID[it.Producer]; listed && slices.Contains(among, i) {
		return i
	}
	if byPosition {
		if i := r.nearest(it, among); i >= 0 {
			return i
		}
	}
	return among[xxhash.Sum64String(cmp.Or(it.Reporter, it.ID))%uint64(len(among))]
}

// address marks a row as relayed, unless it was made at the cloudlet with that id.
func (r router) address(it *item, cloudlet string) {
	saysHere := it.Here && it.Producer == "" && len(r.cloudlets) == 1
	if it.Producer != cloudlet && !saysHere {
		it.Relayed, it.Place = true, it.placeElsewhere()
	}
}

// placeElsewhere is the place that keeps an exported "here" where it was.
func (it *item) placeElsewhere() string {
	if it.HereAt == "" || it.Place == "" {
		return it.HereAt + it.Place
	}
	return it.Place + ", " + it.HereAt
}

func (r router) nearest(it *item, among []int) int {
	if it.Location == nil {
		return -1
	}
	pin := geo.FromDegrees(it.Location.Lat, it.Location.Lon)
	best, least := -1, int64(math.MaxInt64)
	for _, i := range among {
		c := r.cloudlets[i]
		if c.Site == nil {
			continue
		}
		if distance := pin.DistanceSquared(*c.Site); distance < least {
			best, least = i, distance
		}
	}
	return best
}
