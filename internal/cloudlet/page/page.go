package page

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"html/template"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

//go:embed page.html
var source string

var templates = template.Must(template.New("").Parse(source))

// Page is one of this package's pages.
type Page interface{ name() string }

// Fields is what a form posts. Each is named as here, in lower case.
type Fields struct {
	// ID makes a resend a retry. Reporter names the sender, unless Cookieless is
	// set and the browser returns no cookie.
	ID, Reporter, Cookieless string
	// Tag stands for a browser that may keep no cookies.
	Tag string
	// Version, unless zero, is which version of the saved report this corrects,
	// and Photos how many that has. Drop removes them.
	Version, Photos int
	Drop            bool
	// Other means that the report is for someone else.
	Other bool
	// Changed means that the form was sent before with other words, and may be another person's by now.
	Changed bool
	// Turn counts the people who had finished with this browser when the page was written.
	Turn uint32
	// Handed is the cloudlet's own count of them, for a browser without cookies.
	Handed int

	Text, Where, Contact string
	// Landmark is the Value of a Landmark, and Kind the name of a kind.
	Landmark, Kind string
	Here, Danger   bool
	// NoDanger is the answer no to a receipt's question.
	NoDanger bool
	// People counts those who need help, and Water is its depth in centimetres.
	People, Water int32
}

// SaysNoDrill is as for a report.
func (f Fields) SaysNoDrill() bool { return (&report.Report{Text: f.Text}).SaysNoDrill() }

// Choices is what a form can offer at this cloudlet.
type Choices struct {
	Landmarks []Landmark
	Kinds     []rules.Kind
	// HasSite means that the cloudlet knows where it is.
	HasSite bool
	// Notice, unless nil, is what commanders have posted here.
	Notice *call.Notice
}

// Form asks for a report, or for a correction.
type Form struct {
	Fields
	Choices
	// Problem is why the form has come back, and HadPhoto that its photo was not kept.
	Problem  Message
	HadPhoto bool
	// Earlier is the saved text that this form would correct.
	Earlier string
	// BrokenOff are other reports that this form saved when its upload broke off. Their sender may take them back with the correction.
	BrokenOff []BrokenOff
	// Seat names a blank form, and changes when its device is handed on. Blank forms share an address, so Back may load
	// a newer one, and a browser fills that with what was typed before if it has the same name and action.
	Seat string
}

// BrokenOff is a report whose sender got no receipt. A form that takes it back posts TakeBack and its ID as a field's name.
type BrokenOff struct{ ID, Text string }

// TakeBack begins the name of such a field.
const TakeBack = "takeback-"

// Receipt says that a report is saved.
type Receipt struct {
	// Fields is the report, as the form that corrects it. Without an ID the
	// receipt is for a stranger's eyes, and has only the count of photos.
	Fields
	Choices
	Cloudlet string
	// Seq is 0 for a report that is held without one.
	Seq uint64
	// AskWhere and AskKind mean that responders may not see it until they are answered.
	AskWhere, AskKind bool
	// AskDanger means that it is no call, and may be a plea.
	AskDanger bool
	Withdrawn bool
	// Notes say what became of the photos, and how the words were read.
	Notes    []Message
	Progress Progress
	// PhotoPath is where to add a photo, if anywhere.
	PhotoPath string
	// As is the reporter for a further report, if the cookie would name another.
	As string
	// ForOther means that the report was for someone else, as the next will be unless its sender says otherwise.
	ForOther bool
	// InOtherBrowser means that a report from this browser would count as a second person's.
	InOtherBrowser bool
	// Probe is an address that the browser is to ask for again, if any.
	Probe string
}

// named returns the receipt's fields. One for a stranger's eyes names its report by PhotoPath.
func (r Receipt) named() Fields {
	r.ID = cmp.Or(r.ID, r.PhotoPath)
	return r.Fields
}

// Cover is as for Fields.
func (r Receipt) Cover() string { return r.named().Cover() }

// Finish is as for Fields.
func (r Receipt) Finish(l Language) string { return r.named().Finish(l) }

// Another is the address of a blank form for whoever sent this one.
func (r Receipt) Another(l Language) string {
	if r.ForOther { // It leaves out that person's name, since whoever takes the tick off speaks for themselves.
		return addressWith("/", "lang", string(l), "other", "on", "tag", r.Tag)
	}
	return addressWith("/", "lang", string(l), "as", r.As, "tag", r.Tag)
}

// Doubtful reports whether the sender should read on.
func (r Receipt) Doubtful() bool { return r.AskDanger || r.AskWhere || r.AskKind || len(r.Notes) > 0 }

// Elsewhere reports whether the report that this one replaces is not at this cloudlet.
func (r Receipt) Elsewhere() bool { return slices.Contains(r.Notes, EarlierIsElsewhere) }

// Near is the name of the report's landmark.
func (r Receipt) Near() string {
	place, _ := ParseLandmark(r.Landmark)
	return place.Name
}

// AddPhoto asks for photos of a saved report. It does not show the report,
// since its address is short enough to be read over a shoulder.
type AddPhoto struct {
	Seq     uint64
	Path    string
	Problem Message
	// Version is the report's newest.
	Version int
	// Closed means that the report takes no more photos.
	Closed bool
}

// Missing is the page for an address that leads nowhere.
type Missing struct{}

// Closed is the page for a form whose sender has finished with it.
type Closed struct{}

func (Closed) name() string   { return "closed" }
func (Form) name() string     { return "form" }
func (Receipt) name() string  { return "receipt" }
func (AddPhoto) name() string { return "photo" }
func (Missing) name() string  { return "missing" }

// TurnCookie holds a browser's Turn.
const TurnCookie = "crest-turn"

// CoverPath serves a style sheet that covers a page whose sender has finished. The Back button shows a page without asking
// the server, but fetches this again. If that fails the page stays as it is, and so does text that is still unsent.
const CoverPath = "/cover.css"

// leaveIfFinished runs whenever a page with someone's words is shown. A browser may keep no cookie, so after Back it asks too.
// It also asks on a return from another tab, but not for a form: a look-alike's Finish must not take away what is being typed.
const leaveIfFinished = `function check(ask){if(+(/` + TurnCookie + `=(\d+)/.exec(document.cookie)||[])[1]>+document.body.dataset.turn)` +
	`{document.body.hidden=true;location.replace('/?lang='+document.documentElement.lang)}` +
	`else if(ask){var l=document.createElement('link');l.rel='stylesheet';` +
	`l.href=document.body.dataset.cover+'&at='+Date.now();document.head.appendChild(l)}}` +
	`check(event.persisted||performance.navigation.type==2);` +
	`window.onfocus=document.onvisibilitychange=function(){if(!document.hidden)check(!document.getElementById('report'))};`

// keepDraft lets a form outlast a reload or a check for an answer, with its id, so that it is still one report. The draft lies in the
// window's name, which needs no cookie. It goes back only into the same person's form. The page of answers marks it with "?", and any other overwrites it.
// A browser does not call it a reload after an error page, so an unsent draft also names its entry in the history.
const keepDraft = `var f=document.forms[0],aside=window.name[0]=='?',kept=window.name.slice(+aside);window.name='';` +
	`if(document.querySelector('textarea#code'))window.name='?'+kept;else if(f){` +
	`var seat=f.getAttribute('name')||f.elements.id.value,all=[].filter.call(f.elements,function(e){return e.name&&e.type!='file'}),` +
	`of=function(e){return e.type=='checkbox'?'checked':'value'};` +
	`var entry=history.length+location.href,d=kept.indexOf(seat)==0?JSON.parse(kept.slice(seat.length)):{};` +
	`if(performance.navigation.type==1||d.entry==entry||aside&&f.name)all.forEach(function(e){if(e.name in d)e[of(e)]=d[e.name]});` +
	`setTimeout(f.oninput=f.onchange=f.onsubmit=function(by){var d={entry:by&&by.type=='submit'?'':entry};` +
	`all.forEach(function(e){d[e.name]=e[of(e)]});window.name=seat+JSON.stringify(d)})}`

// noteForm has the browser note a form as it is sent. By itself it does so once a second, and on leaving unless the phone is busy then,
// so Back from an error page could lack the last words. It would turn a page that was posted into one that Back must fetch.
const noteForm = `if(location.pathname=='/')document.onsubmit=function(){history.replaceState(null,'')};`

const onShow = leaveIfFinished + noteForm + keepDraft

// Cover is the address of the style sheet for the page of these fields.
func (f Fields) Cover() string {
	return addressWith(CoverPath, "id", f.ID, "reporter", f.Reporter, "cookieless", f.Cookieless, "tag", f.Tag,
		"turn", strconv.Itoa(int(f.Turn)), "handed", strconv.Itoa(f.Handed))
}

// Finish is the address that closes what this browser has sent, and gives the next person a blank form.
func (f Fields) Finish(l Language) string {
	return addressWith("/", "lang", string(l), "done", f.ID, "by", f.Reporter, "tag", f.Tag, "turn", strconv.Itoa(int(f.Turn)))
}

// addressWith takes names and values by turns, and leaves out the empty ones.
func addressWith(path string, pairs ...string) string {
	query := url.Values{}
	for pair := range slices.Chunk(pairs, 2) {
		if pair[1] != "" {
			query.Set(pair[0], pair[1])
		}
	}
	return path + "?" + query.Encode()
}

// WriteCover answers a request for CoverPath.
func WriteCover(w http.ResponseWriter, finished bool) {
	w.Header().Set("Content-Type", "text/css")
	w.Header().Set("Cache-Control", "no-store")
	if finished {
		_, _ = io.WriteString(w, "nav,main{display:none}#cover{display:block}") // A browser that has gone needs none.
	}
}

var policy = func() string {
	sum := sha256.Sum256([]byte(onShow))
	return "default-src 'none'; style-src 'self' 'unsafe-inline'; img-src 'self' data:; object-src 'self'; form-action 'self'; frame-ancestors 'none'; " +
		"script-src 'unsafe-hashes' 'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}()

func (view) OnShow() template.JS { return onShow }

type view struct {
	Language
	Page Page
	Host string
	// Switch means that a link can lead to this page in another language. A form
	// has buttons instead, which take its text along.
	Switch bool
	Drill  bool
}

// Write sends a page in the language of the request. In a drill, every page says so at its top.
func Write(w http.ResponseWriter, r *http.Request, status int, p Page, drill bool) {
	_, isForm := p.(Form)
	v := view{LanguageOf(r), p, r.Host, r.Method == http.MethodGet && !isForm, drill}
	var html bytes.Buffer
	if err := templates.ExecuteTemplate(&html, p.name(), v); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	h := w.Header()
	h.Set("Content-Type", "text/html; charset=utf-8")
	h.Set("Content-Length", strconv.Itoa(html.Len()))
	h.Set("Content-Security-Policy", policy)
	// With no-store, the Back button would fetch a form with a new id.
	h.Set("Cache-Control", "private, no-cache")
	if _, hasAnswers := p.(Check); hasAnswers {
		h.Set("Cache-Control", "no-store")
	}
	w.WriteHeader(status)
	_, _ = w.Write(html.Bytes()) // A browser that has gone will resend.
}
