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

	"crest/internal/model/config"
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
	// Listed means that a hub has said whether it is retired.
	Listed bool
	// Retired means that what it saves will not count.
	Retired bool
	// Enrolled means that it joined after the cluster was made. Such cloudlets come last.
	Enrolled bool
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
// The hubs get hubToken, or the folder's own if that is empty.
func InCluster(ctx context.Context, dir, hubToken string, log io.Writer) ([]Cloudlet, error) {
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
	founders, err := countFounders(c)
	if err != nil {
		return nil, err
	}
	asOperator := *c
	asOperator.Token = cmp.Or(hubToken, c.Token)
	retired, err := retiredIn(ctx, &asOperator)
	listed := err == nil
	if !listed {
		fmt.Fprintf(log, "note: no hub says which cloudlets are retired (%v)\n", err)
	}
	var cloudlets []Cloudlet
	for i, node := range c.Cloudlets {
		cloudlets = append(cloudlets, Cloudlet{
			ID: node.ID, URL: node.URL, Token: cmp.Or(node.Token, c.Token), Site: r.Site(node.ID),
			Listed: listed, Retired: retired[node.ID], Enrolled: i >= founders,
		})
	}
	return cloudlets, nil
}

// countFounders returns how many cloudlets the cluster began with.
func countFounders(c *cluster.Cluster) (_ int, err error) {
	for _, node := range c.Hubs {
		var settings *config.Hub
		if settings, err = config.LoadHub(node.Config); err == nil {
			return len(settings.Cloudlets), nil
		}
	}
	return 0, err
}

// retiredIn includes the cloudlets whose keys are revoked.
func retiredIn(ctx context.Context, c *cluster.Cluster) (map[string]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTime)
	defer cancel()
	members, err := client.Choose(ctx, c.HubURLs(), c.Trusting(c.Token)).Fleet(ctx)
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
	// founders is the start of all: the cloudlets that the cluster began with.
	founders []int
}

func newRouter(cloudlets []Cloudlet) router {
	r := router{cloudlets: cloudlets, byID: map[string]int{}}
	for i, c := range cloudlets {
		r.byID[c.ID], r.all = i, append(r.all, i)
		if !c.Retired {
			r.serving = append(r.serving, i)
		}
		if !c.Enrolled || i == 0 {
			r.founders = r.all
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
// Neither an enrolment nor another cloudlet's retirement changes the choice.
func (r router) route(it *item) int {
	i := r.own(it)
	if r.cloudlets[i].Retired {
		return r.standIn(it.first())
	}
	return i
}

// own is a row's cloudlet while that is not retired.
func (r router) own(it *item) int {
	it = it.first()
	return r.choose(it, r.founders, it.Reporter == "")
}

// standIn takes a row whose cloudlet is retired.
func (r router) standIn(it *item) int {
	if i := r.nearest(it, r.serving); i >= 0 && it.Reporter == "" {
		return i
	}
	best, highest := r.serving[0], uint64(0)
	for _, i := range r.serving {
		weight := xxhash.Sum64String(r.cloudlets[i].ID + "\n" + cmp.Or(it.Reporter, it.ID))
		if i < len(r.founders) && weight > highest {
			best, highest = i, weight
		}
	}
	return best
}

// formerRoutes lists where earlier releases sent a row, at each size that the fleet has had. It leaves out retired cloudlets.
func (r router) formerRoutes(it *item) (routes []int) {
	for size := len(r.founders); size <= len(r.all); size++ {
		i := r.choose(it.first(), r.all[:size], true)
		if !r.cloudlets[i].Retired && !slices.Contains(routes, i) {
			routes = append(routes, i)
		}
	}
	return routes
}

func (r router) choose(it *item, among []int, byPosition bool) int {
	if i, listed := r.byID[it.Producer]; listed {
		return i
	}
	if byPosition {
		if i := r.nearest(it, among); i >= 0 {
			return i
		}
	}
	return among[xxhash.Sum64String(cmp.Or(it.Reporter, it.ID))%uint64(len(among))]
}

// goesByReporter is false of a row whose producer decides, or that has no reporter.
func (r router) goesByReporter(it *item) bool {
	_, listed := r.byID[it.first().Producer]
	return !listed && it.Reporter != ""
}

// address marks a row as relayed, unless it was made at the cloudlet with that id.
func (r router) address(it *item, cloudlet string) {
	saysHere := it.Here && it.Producer == "" && len(r.cloudlets) == 1
	if it.Producer != cloudlet && !saysHere {
		it.Relayed = true
	}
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
