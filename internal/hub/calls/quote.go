package calls

import (
	"time"

	"crest/internal/model/plight"
	"crest/internal/model/scene"
)

// A scene's card has room for one message of a row. These choose it.

// News is what a row's callers have written since a commander last decided on it.
type News struct {
	// Text is that of the gravest such message, or of the newest among equals. Received is its time.
	Text     string
	Received time.Time
	// Plight is the gravest that any of them gives in each respect. After a closing it is that of the whole row.
	Plight plight.Plight
	// points is the urgency of their own words. teamHasLeft means that they have reopened a call that was in danger.
	points      int
	teamHasLeft bool
}

// newsOf returns nil if a commander has seen each of a row's messages.
func (q *quoter) newsOf(r *row, made []storedDecision) (news *News) {
	commanders, gravest := commandersOf(made), plight.Plight{}
	for it := range q.items(r, true) {
		m := q.quote(it.Key)
		if commanders.wereShown(m) {
			continue
		}
		var said plight.Plight
		if it.Weighs && !r.allClear() {
			said = it.Counted(m.Plight)
		}
		if news == nil {
			news = &News{Received: m.Received}
		}
		if news.Plight = news.Plight.With(said); it.Speaks && (news.Text == "" || said.IsGraverThan(gravest)) {
			news.Text, news.Received, gravest = m.Text, m.Received, said
		}
	}
	if news == nil {
		return nil
	}
	news.points = news.Plight.Urgency()
	if returnOf(r, made).Reopened && !r.allClear() { // Its team has left, whatever the words say.
		news.Plight = news.Plight.With(r.Plight)
		news.teamHasLeft = news.Plight.Urgency() > 0
	}
	return news
}

// gravestText returns "" unless one of a row's newest fewItems is graver than its head.
func (q *quoter) gravestText(r *row) (text string) {
	if r.Items == 1 {
		return ""
	}
	left, gravest := fewItems, q.quote(r.Head).Plight
	for it := range q.items(r, true) {
		if m := q.quote(it.Key); it.Weighs && it.Speaks && it.Counted(m.Plight).IsGraverThan(gravest) {
			text, gravest = m.Text, it.Counted(m.Plight)
		}
		if left--; left == 0 {
			break
		}
	}
	return text
}

// summary is what a scene keeps of some news.
func (n *News) summary() scene.News {
	if n == nil {
		return scene.News{}
	}
	return scene.News{Points: n.points, At: milliOf(n.Received), TeamHasLeft: n.teamHasLeft}
}
