package call

import "slices"

// Messages returns each message whose text the entry has, as a Quote.
func (e *Entry) Messages() []*Quote {
	messages := slices.Clone(e.Quotes)
	if e.Carried != nil {
		for _, m := range e.Carried.Messages {
			messages = append(messages, QuoteOf(m.Producer, m.Call))
		}
	}
	for _, d := range e.Deliveries {
		for _, c := range d.Calls {
			if c.Key == KeyOf(c.Origin) {
				messages = append(messages, QuoteOf(d.Producer, c))
			}
		}
	}
	return messages
}
