package api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"crest/internal/model/ranking"
)

// capLifeEpochs is how long a message stays live after it is published: one
// late ranking leaves no gap, and a dead hub leaves nothing active for long.
const capLifeEpochs = 3

// capAlert is a Common Alerting Protocol 1.2 message. The standard fixes the
// order of the fields.
type capAlert struct {
	XMLName     xml.Name  `xml:"urn:oasis:names:tc:emergency:cap:1.2 alert"`
	Identifier  string    `xml:"identifier"`
	Sender      string    `xml:"sender"`
	Sent        string    `xml:"sent"`
	Status      string    `xml:"status"`
	MsgType     string    `xml:"msgType"`
	Scope       string    `xml:"scope"`
	Restriction string    `xml:"restriction"`
	Note        string    `xml:"note"`
	References  string    `xml:"references,omitempty"`
	Info        []capInfo `xml:"info"`
}

type capInfo struct {
	Categories  []string       `xml:"category"`
	Event       string         `xml:"event"`
	Urgency     string         `xml:"urgency"`
	Severity    string         `xml:"severity"`
	Certainty   string         `xml:"certainty"`
	Expires     string         `xml:"expires"`
	Headline    string         `xml:"headline"`
	Description string         `xml:"description"`
	Parameters  []capParameter `xml:"parameter"`
	Area        *capArea       `xml:"area"`
}

type capParameter struct {
	Name  string `xml:"valueName"`
	Value string `xml:"value"`
}

type capArea struct {
	Description string   `xml:"areaDesc"`
	Circles     []string `xml:"circle"`
}

// encodeCAP writes a ranking as one message with an info block for each event.
// It refers to every earlier message that is still live, so a reader that
// missed some is left with only this one. It leaves photos out, because a
// message must not change once sent.
func (s *server) encodeCAP(r *ranking.Ranking) ([]byte, error) {
	cluster := s.identity()
	life := capLifeEpochs * s.Ledger.FirstRules().Settings.Epoch()
	sender := "crest-" + cluster.ID
	alert := capAlert{
		Identifier: identifier(sender, r), Sender: sender, Sent: capTime(r.PublishedAt),
		Status: "Actual", Scope: "Restricted", Restriction: "For responders: unverified reports from the public",
		Note: fmt.Sprintf("Epoch %d, revision %d, %s", r.Epoch, r.Revision, coverage(r)),
	}
	if r.Query != nil {
		alert.Note = "On demand: " + queryOf(r) + ". " + alert.Note
	}
	if r.District != "" {
		alert.Note = "District " + r.District + ". " + alert.Note
	}
	if cluster.Drill {
		alert.Status = "Exercise"
	}
	if n := len(r.Unresolved); n > 0 {
		alert.Note += fmt.Sprintf(", unresolved groups of reports: %d", n)
	}
	if n := len(r.LastKnown); n > 0 {
		alert.Note += fmt.Sprintf(", events last known at missing cloudlets: %d", n)
	}
	references, late := s.capReferences(r, alert.Sender, life)
	if late {
		life = 0
	}
	alert.References = strings.Join(references, " ")
	switch {
	case len(references) == 0:
		alert.MsgType = "Alert"
	case len(r.Events) == 0 && r.Complete && len(r.Unresolved) == 0: // or else something may be left
		alert.MsgType = "Cancel"
	default:
		alert.MsgType = "Update"
	}
	alert.Info = capInfos(r, alert.Note, r.PublishedAt.Add(life))
	alert.Note += capMissing(r)
	data, err := xml.MarshalIndent(alert, "", "  ")
	return append([]byte(xml.Header), append(data, '\n')...), err
}

// capReferences lists the earlier messages that are live when r is sent. A late
// ranking, published behind a higher epoch, is only a record: it replaces none,
// and no later one will replace it, so it must expire at once. One on demand
// replaces none either.
func (s *server) capReferences(r *ranking.Ranking, sender string, life time.Duration) (references []string, late bool) {
	if r.Query != nil {
		return nil, false
	}
	for _, p := range s.Ledger.Superseded(r, time.Time{}) {
		if p.Epoch > r.Epoch {
			return nil, true
		}
		if p.At.Add(life).After(r.PublishedAt) {
			references = append(references, sender+","+capIdentifier(sender, r.District, p.Epoch, p.Revision)+","+capTime(p.At))
		}
	}
	return references, false
}

func capMissing(r *ranking.Ranking) string {
	if len(r.Missing) == 0 {
		return ""
	}
	named := make([]string, len(r.Missing))
	for i, m := range r.Missing {
		named[i] = fmt.Sprintf("%s (%s)", m.ID, m.Reason)
	}
	return ". Missing: " + strings.Join(named, ", ")
}

// capInfos leaves urgency, severity and certainty unknown: a count of reports
// says nothing of them.
func capInfos(r *ranking.Ranking, note string, expires time.Time) []capInfo {
	status := capInfo{
		Categories: []string{"Other"}, Event: "none", Urgency: "Unknown", Severity: "Unknown", Certainty: "Unknown",
		Expires: capTime(expires), Headline: "No events are ranked", Description: note + ".",
		Parameters: []capParameter{
			{"epoch", strconv.FormatInt(r.Epoch, 10)}, {"revision", strconv.Itoa(r.Revision)},
			{"complete", strconv.FormatBool(r.Complete)}, {"coverage", coverage(r)}, {"missing", missingIDs(r)},
			{"unresolved", strconv.Itoa(len(r.Unresolved))}, {"unresolved_groups", unresolvedGroups(r)}, {"totals", totals(r)},
		},
	}
	if len(r.LastKnown) > 0 {
		status.Parameters = append(status.Parameters, capParameter{"last_known", lastKnown(r)})
	}
	if len(r.Events) == 0 {
		return []capInfo{status}
	}
	infos := make([]capInfo, len(r.Events))
	for i, e := range r.Events {
		info := status
		info.Categories, info.Event, info.Headline = capCategoriesOf(e), cmp.Or(e.Kind, "event"), e.Title
		var disputed string
		if e.Disputed > 0 {
			disputed = fmt.Sprintf("; disputed by %d", e.Disputed)
		}
		info.Description = fmt.Sprintf("Rank %d, from %d reporters%s. %s.", e.Rank, e.Reporters, disputed, note)
		info.Parameters = append([]capParameter{
			{"id", e.ID}, {"rank", strconv.Itoa(e.Rank)},
			{"score", strconv.FormatUint(e.Score, 10)}, {"reporters", strconv.FormatUint(e.Reporters, 10)},
			{"disputed", strconv.FormatUint(e.Disputed, 10)}, {"kinds", strings.Join(kindsOf(e), "|")},
		}, status.Parameters...)
		area := e.Area
		if len(area) == 0 && e.Location != nil {
			area = []ranking.Circle{{Location: *e.Location, RadiusM: e.ExtentM}}
		}
		if len(area) > 0 {
			info.Area = &capArea{cmp.Or(e.Place, e.Title), circles(area)}
		}
		infos[i] = info
	}
	return infos
}

// capCategories lists the built-in kinds under the standard's categories. Any other kind is "Other".
var capCategories = map[string][]string{
	"Geo":       {"landslide", "sinkhole", "earthquake", "tsunami"},
	"Met":       {"flood", "tornado"},
	"Safety":    {"water", "food", "shelter", "supplies", "fuel", "evacuation", "animal", "death"},
	"Security":  {"security"},
	"Rescue":    {"rescue", "missing", "boat", "collapse"},
	"Fire":      {"fire", "explosion"},
	"Health":    {"medical", "disease"},
	"Env":       {"sewage", "debris", "tree"},
	"Transport": {"bridge", "road", "crash"},
	"Infra":     {"power", "communications", "levee", "building", "gas"},
	"CBRNE":     {"chemical"},
}

func capCategoriesOf(e ranking.Event) (categories []string) {
	for _, kind := range kindsOf(e) {
		category := "Other"
		for name, kinds := range capCategories {
			if slices.Contains(kinds, kind) {
				category = name
			}
		}
		if !slices.Contains(categories, category) {
			categories = append(categories, category)
		}
	}
	return categories
}

func capIdentifier(sender, district string, epoch int64, revision int) string {
	if district != "" {
		sender += "-" + district
	}
	return fmt.Sprintf("%s-%d-r%d", sender, epoch, revision)
}

// capTime writes UTC as "-00:00", as the standard demands.
func capTime(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05") + "-00:00" }
