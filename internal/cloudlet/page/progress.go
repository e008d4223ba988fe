package page

import (
	"fmt"
	"time"

	"crest/internal/model/call"
)

// Progress is what has become of a report. The rest means nothing unless it IsCall.
type Progress struct {
	IsCall bool `json:"call"`
	// IsPossiblePlea means that commanders list it, and can answer it, even if it is no call.
	IsPossiblePlea bool `json:"-"`
	// Left means that the hubs have it, and Seen that a commander has acted on it.
	Left bool `json:"left"`
	Seen bool `json:"seen"`
	// Answers has the newest first.
	Answers []Answer `json:"answers"`
	// Corrected and Withdrawn say what its sender has done since.
	Corrected bool `json:"-"`
	Withdrawn bool `json:"-"`
	// Code lets its sender ask again.
	Code string `json:"-"`
}

// MayGetAnAnswer reports whether its sender needs the Code.
func (p Progress) MayGetAnAnswer() bool { return p.IsCall || p.IsPossiblePlea }

// Answer is a commander's words for the sender.
type Answer struct {
	Text string    `json:"text"`
	At   time.Time `json:"at"`
	// Age is 0 if it is not known.
	Age time.Duration `json:"-"`
}

// Elapsed needs no time zone, and reads the same in each language.
func (a Answer) Elapsed() string {
	if a.Age < time.Hour {
		return fmt.Sprintf("%d min", a.Age/time.Minute)
	}
	return fmt.Sprintf("%d h %02d min", a.Age/time.Hour, a.Age/time.Minute%60)
}

// Check says what has become of some calls, and asks for a code.
type Check struct {
	// Fields only say whose page it is.
	Fields
	Code    string
	Calls   []Checked
	Problem Message
	Notice  *call.Notice
}

// Checked is one of those calls.
type Checked struct {
	Seq uint64
	Progress
	// Words say whose call it is, if it is this browser's. A code shows none.
	Words *Words
	// Form names the form that can correct it, if that is this browser's.
	Form *Fields
}

// Words are enough of a report to tell it from the others that a volunteer has sent.
type Words struct{ Text, Where, Contact string }

func (Check) name() string { return "check" }

// With returns the view of a part of its page, such as one call's Progress.
func (v view) With(p Progress) progressView { return progressView{v.Language, p} }

type progressView struct {
	Language
	Progress
}

// Say returns a notice's words in the page's language, if it has them.
func (l Language) Say(n *call.Notice) string { return n.In(string(l)) }
