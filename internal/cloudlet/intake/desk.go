package intake

import lru "github.com/hashicorp/golang-lru/v2"

// desk is what the form remembers of its visitors.
type desk struct {
	// finished holds the names of forms, and of their senders, who have handed the browser on, with the log's last seq at that time.
	finished *lru.Cache[string, uint64]
	// successors names the present sender at each browser without cookies that has been handed on.
	successors *lru.Cache[string, string]
	// threads names the browser of each sender who has come through a gateway without cookies.
	threads *lru.Cache[string, string]
	// brokenOff holds the ids of forms that have been saved only from posts that broke off.
	brokenOff *lru.Cache[string, struct{}]
}

func newDesk(string) *desk {
	finished, _ := lru.New[string, uint64](finishedForms) // It fails only for a size below 1.
	brokenOff, _ := lru.New[string, struct{}](finishedForms)
	successors, _ := lru.New[string, string](finishedForms)
	threads, _ := lru.New[string, string](finishedForms)
	return &desk{finished, successors, threads, brokenOff}
}
