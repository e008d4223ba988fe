package call

import "time"

// Up to format 7, a cloudlet judged how a message bears on its sender's others, and sent that in place of Facts. Such a message
// is stored and passed on as it came, since every hub must seal the same bytes. For the same reason, the old fields keep their places in a Call.

// Format5 is what only the entries of that format have.
type Format5 struct {
	// Formerly is the key that the corrected call had in format 4, and
	// Likeness is a hash of the report's content, by which an imported copy was known.
	Formerly uint64 `json:"formerly,omitempty"`
	Likeness uint64 `json:"origin,omitempty"`
}

// OldJudgements are what package scene now works out.
type OldJudgements struct {
	WasAside     bool `json:"aside,omitempty"`
	WasUnrelated bool `json:"unrelated,omitempty"`
	WasBare      bool `json:"bare,omitempty"`
	WasReport    bool `json:"reports,omitempty"`
	WasOfSender  bool `json:"of_sender,omitempty"`
	WasOfOther   bool `json:"of_other,omitempty"`
	WasVague     bool `json:"vague,omitempty"`
	WasUncounted bool `json:"uncounted,omitempty"`
	WasOvertaken bool `json:"overtaken,omitempty"`
}

// unknownHazard is the bit of no kind, so no call has it.
const unknownHazard = 1

// Upgrade turns a message's old judgements into facts from which package scene comes to the same.
func (c *Call) Upgrade() {
	was := c.OldJudgements
	if c.WasLate {
		c.Language, c.WasLate = Familiar, false
	}
	if was == (OldJudgements{}) {
		return
	}
	c.OldJudgements = OldJudgements{}
	c.AboutSenderOnly, c.OnlyPlaceOrContact = was.WasBare && c.Says == Danger, was.WasBare && c.Says != Danger
	c.NewSubject, c.PlacesNobody, c.Whose = was.WasReport, was.WasAside, Whose(bitsOf(was.WasOfSender, was.WasOfOther))
	c.Vague, c.Uncounted = was.WasVague, was.WasUncounted
	c.PeopleInField = was.WasVague && !was.WasUncounted
	if was.WasUnrelated || was.WasReport && c.Corrects != 0 {
		c.Hazards, c.MentionsSender = unknownHazard, !was.WasUnrelated
	}
	if was.WasOvertaken {
		c.Relief, c.Written = Over, time.UnixMilli(1).UTC()
	}
}
