package history

// Rescue is a call's row at a hub, once it shows a commander's decision and a site's assignment of a boat.
type Rescue struct {
	Call, State string
	Conflict    bool
	// Decisions counts all that the row has.
	Decisions int
	// TwoBoats means that the commander sent a boat too, which the site had not heard. Otherwise the site had seen the commander's closing.
	TwoBoats bool
}

func (j *judge) checkRescues() {
	for _, r := range j.whole.Rescues {
		if r.Value.Decisions != 2 { // A third may have settled the matter.
			continue
		}
		if j.verdict.Rescues++; r.Value.State != "acknowledged" {
			j.fail(Called, "%s is %s at %s at %s, though a site has sent a boat", r.Value.Call, r.Value.State, r.Hub, clock(r.At))
		}
		if r.Value.TwoBoats && !r.Value.Conflict {
			j.fail(Called, "%s shows no conflict at %s at %s, though two boats were sent across a cut", r.Value.Call, r.Hub, clock(r.At))
		}
	}
}
