package importer

import (
	"cmp"
	"fmt"
	"math"
	"net/url"
	"strings"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/fleet"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/ops/cluster"
)

// Cloudlet is somewhere to send reports.
type Cloudlet struct {
	ID, URL string
	// Token lifts its limit on new reporters. An import from its own machine needs none.
	Token string
	// Site is nil if it is unknown.
	Site *geo.Point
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

// InCluster returns the cloudlets of the cluster in dir.
func InCluster(dir string) ([]Cloudlet, error) {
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
	var cloudlets []Cloudlet
	for _, node := range c.Cloudlets {
		cloudlets = append(cloudlets, Cloudlet{node.ID, node.URL, cmp.Or(node.Token, c.Token), r.Site(node.ID)})
	}
	return cloudlets, nil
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
}

func newRouter(cloudlets []Cloudlet) router {
	r := router{cloudlets, map[string]int{}}
	for i, c := range cloudlets {
		r.byID[c.ID] = i
	}
	return r
}

// route returns a position in cloudlets. It reports false if the row names a
// producer that is not among several.
func (r router) route(it *item) (int, bool) {
	for it.original != nil { // Only its cloudlet can replace it.
		it = it.original
	}
	if i, ok := r.byID[it.Producer]; ok || len(r.cloudlets) == 1 {
		return i, true
	}
	i := r.nearest(it)
	if i < 0 {
		// A reporter has a vote at each cloudlet, so their reports stay together.
		i = int(xxhash.Sum64String(cmp.Or(it.Reporter, it.ID)) % uint64(len(r.cloudlets)))
	}
	return i, it.Producer == ""
}

func (r router) nearest(it *item) int {
	if it.Location == nil {
		return -1
	}
	pin := geo.FromDegrees(it.Location.Lat, it.Location.Lon)
	best, least := -1, int64(math.MaxInt64)
	for i, c := range r.cloudlets {
		if c.Site == nil {
			continue
		}
		if distance := pin.DistanceSquared(*c.Site); distance < least {
			best, least = i, distance
		}
	}
	return best
}
