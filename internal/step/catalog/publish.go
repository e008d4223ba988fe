package catalog

import "slices"

// Publish notes that the events for which shown is true have been in a ranking,
// so that none can be absorbed without an announcement. It returns c itself if
// that is known already.
func (c *Catalog) Publish(shown func(ID) bool) *Catalog {
	news := func(e Event) bool { return !e.Published && shown(e.ID) }
	if !slices.ContainsFunc(c.Events, news) {
		return c
	}
	next := *c
	next.Events = slices.Clone(c.Events)
	for i, e := range next.Events {
		next.Events[i].Published = e.Published || news(e)
	}
	return &next
}
