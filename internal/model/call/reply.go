package call

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/report"
)

// Answer is a commander's words for a caller.
type Answer struct {
	Text string `json:"text"`
	// To has that caller's messages, by each cloudlet that may have them. The node that takes the decision works it out.
	To map[string][]report.OriginID `json:"to,omitempty"`
}

// Notice is a commander's words for all who open the form of some cloudlets. It replaces their last, and one without a Text only does that.
type Notice struct {
	Text string `json:"text"`
	// Translations go by the form's languages, such as "es".
	Translations map[string]string `json:"translations,omitempty"`
	Until        time.Time         `json:"until"`
	// Sites do not travel to a cloudlet.
	Sites []string `json:"sites,omitempty"`
}

// In returns a notice's words for the readers of a language.
func (n *Notice) In(language string) string { return cmp.Or(n.Translations[language], n.Text) }

// Reply says that a commander has seen some messages. With a Text it answers them, and Key is that of the decision.
type Reply struct {
	To   []report.OriginID
	Text string
	Key  uint64
	At   time.Time
}

// The hubs keep two lists of replies for each cloudlet, so that no answer waits behind a crowd that has been seen.
const (
	Answers = iota
	Sightings
	ReplyLists
)

// Held is what a cloudlet has of the hubs' replies: the last of each list, and the Key of its notice's decision.
type Held struct {
	Last   [ReplyLists]Mark
	Notice uint64
}

// Post is some replies on their way to a cloudlet, and what that holds once it has them. A Notice that is nil stays as it is.
type Post struct {
	Held
	Replies []Reply
	Notice  *Notice
	// Texted has the Key of each answer, of this post or an earlier one, that some gateway has taken.
	Texted []uint64
}

// Write appends a reply. Its origins are steps from last.
func (p *Reply) Write(w *wire.Writer, last report.OriginID) {
	WriteOrigins(w, p.To, last)
	if w.Text(p.Text); p.Text != "" {
		w.Fixed64(p.Key)
		w.Int(milliOf(p.At))
	}
}

// ReadReply is the reverse of Write.
func ReadReply(r *wire.Reader, last report.OriginID) (p Reply) {
	if p.To, p.Text = ReadOrigins(r, last), r.Text(); p.Text != "" {
		p.Key, p.At = r.Fixed64(), timeAt(r, r.Int())
	}
	if len(p.To) == 0 {
		r.Fail()
	}
	return p
}

// Encode returns the question for dispatch.Replies, or with nothing but its Held, the answer.
func (p *Post) Encode() []byte {
	var w wire.Writer
	var last report.OriginID
	for _, m := range p.Last {
		writeMark(&w, m)
	}
	w.Uint(p.Held.Notice)
	w.Len(len(p.Replies))
	for _, reply := range p.Replies {
		reply.Write(&w, last)
		last = reply.To[len(reply.To)-1]
	}
	if w.Bool(p.Notice != nil); p.Notice != nil {
		w.Text(p.Notice.Text)
		w.Int(milliOf(p.Notice.Until))
		w.Len(len(p.Notice.Translations))
		for _, language := range slices.Sorted(maps.Keys(p.Notice.Translations)) {
			w.Text(language)
			w.Text(p.Notice.Translations[language])
		}
	}
	for _, answer := range p.Texted {
		w.Fixed64(answer)
	}
	return w
}

// DecodePost is the reverse of Encode.
func DecodePost(data []byte) (*Post, error) {
	r, p := wire.NewReader(data), &Post{}
	var last report.OriginID
	for i := range p.Last {
		p.Last[i] = readMark(r)
	}
	p.Held.Notice = r.Uint()
	for range r.Len() {
		reply := ReadReply(r, last)
		if r.Err() != nil {
			break
		}
		p.Replies, last = append(p.Replies, reply), reply.To[len(reply.To)-1]
	}
	if r.Bool() {
		p.Notice = &Notice{Text: r.Text(), Until: timeAt(r, r.Int()), Translations: map[string]string{}}
		for range r.Len() {
			language := r.Text()
			p.Notice.Translations[language] = r.Text()
		}
	}
	for r.More() {
		p.Texted = append(p.Texted, r.Fixed64())
	}
	return p, r.End()
}
