package feature

// AreSeveralOthers reports whether those at stake are more than one, and the sender is not among them.
func (p People) AreSeveralOthers() bool { return p&several != 0 && !p.HasSender() }

// We is a sender and their party.
const We = sender | party

// MayBeSender is true also of a message that does not say who is at stake, such as "need an ambulance".
func (p People) MayBeSender() bool { return p.HasSender() || p&others&^somebody == 0 }
