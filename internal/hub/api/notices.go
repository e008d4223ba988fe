package api

import (
	"cmp"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/geo"
)

const (
	// An answer, a notice and each of its translations has at most so many characters, and a notice so many bytes in all. Each must fit the least budget.
	maxReplyLength = 300
	maxNoticeBytes = 1500
	usualHours     = 24
	mostHours      = 30 * 24
)

// formLanguages are those of package page.
var formLanguages = []string{"en", "es", "fr", "ht", "vi"}

func fitsReply(text string) bool { return utf8.RuneCountInString(text) <= maxReplyLength }

// answerOf returns nil for a decision without one. forMany means that the decision reaches beyond its row.
func answerOf(text *string, forMany bool) (*call.Answer, error) {
	if text == nil {
		return nil, nil
	}
	answer := &call.Answer{Text: strings.TrimSpace(*text)}
	if answer.Text == "" || !fitsReply(answer.Text) || forMany {
		return nil, fail(http.StatusBadRequest, `give an "answer" of 1 to %d characters, for one call, and without "sender" or "undo"`, maxReplyLength)
	}
	return answer, nil
}

func (s *server) getNotices(w http.ResponseWriter, r *http.Request) error {
	notices, err := s.Calls.Notices(r.Context(), s.Now())
	if err != nil {
		return err
	}
	own, err := s.sitesAskedFor(r, "")
	if err != nil {
		return err
	}
	for _, n := range notices {
		n.Sites = slices.DeleteFunc(n.Sites, func(site string) bool { return !own[site] })
	}
	notices = slices.DeleteFunc(notices, func(n *calls.Notice) bool { return len(n.Sites) == 0 })
	return writeJSON(w, http.StatusOK, map[string]any{"notices": append([]*calls.Notice{}, notices...)})
}

// sitesAskedFor returns the cloudlets in a district, or without one, all that the request's token may address.
func (s *server) sitesAskedFor(r *http.Request, district string) (map[string]bool, error) {
	own, newest, sites := holderOf(r).Districts, s.newestRules(), map[string]bool{}
	if district != "" {
		if err := cmp.Or(s.checkDistricts(district), refuseUnless(own.Cover(district), own)); err != nil {
			return nil, err
		}
		own = []string{district}
	}
	isOwn := func(at *geo.Point) bool { return own.All() || at != nil && own.Cover(newest.Districts.HomeOf(*at)) }
	for _, member := range s.Ledger.Fleet() {
		if !s.hasLeft(member) && isOwn(newest.Site(member.ID)) {
			sites[member.ID] = true
		}
	}
	return sites, nil
}

func (s *server) postNotice(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		Text         *string           `json:"text"`
		Translations map[string]string `json:"translations"`
		Hours        float64           `json:"hours"`
		Sites        []string          `json:"sites"`
		District     string            `json:"district"`
		All          bool              `json:"all"`
		By           string            `json:"by"`
		Replaces     time.Time         `json:"replaces"`
	}
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	if ways := slices.DeleteFunc([]bool{len(asked.Sites) > 0, asked.District != "", asked.All}, func(given bool) bool { return !given }); len(ways) != 1 || asked.Text == nil {
		return fail(http.StatusBadRequest, `give a "text", or "" to take a notice down, and one of "sites", "district" or "all": true`)
	}
	sites, err := s.sitesAskedFor(r, asked.District)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(asked.Sites, func(site string) bool { return !sites[site] }); i >= 0 {
		return fail(http.StatusBadRequest, "%.80q is no cloudlet that this token may post at", asked.Sites[i])
	}
	if len(asked.Sites) == 0 {
		asked.Sites = slices.Collect(maps.Keys(sites))
	}
	act := s.act(r, asked.By, "")
	n := call.Notice{
		Text: strings.TrimSpace(*asked.Text), Translations: asked.Translations, Sites: slices.Compact(slices.Sorted(slices.Values(asked.Sites))),
		Until: act.At.Add(time.Duration(cmp.Or(asked.Hours, usualHours) * float64(time.Hour))).UTC().Truncate(time.Millisecond),
	}
	if err := checkNotice(&n, asked.Hours); err != nil {
		return err
	}
	if err := s.Calls.Replace(r.Context(), asked.Replaces, n, act.By, act.At); errors.Is(err, calls.ErrMissed) {
		return fail(http.StatusConflict, "a colleague has posted another notice there since, so nothing was changed; read the notices again")
	} else if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, calls.Notice{Notice: n, Act: act})
}

func checkNotice(n *call.Notice, hours float64) error {
	fits, bytes := fitsReply(n.Text), len(n.Text)
	for language, text := range n.Translations {
		if !slices.Contains(formLanguages, language) {
			return fail(http.StatusBadRequest, "the form has no language %.20q; use %s", language, strings.Join(formLanguages, ", "))
		}
		n.Translations[language] = strings.TrimSpace(text)
		fits, bytes = fits && fitsReply(text), bytes+len(text)
	}
	switch {
	case !fits || bytes > maxNoticeBytes:
		return fail(http.StatusBadRequest, "give at most %d characters in each language, and %d bytes in all", maxReplyLength, maxNoticeBytes)
	case n.Text == "" && bytes > 0:
		return fail(http.StatusBadRequest, `give a "text" too, for the readers of other languages`)
	case hours < 0 || hours > mostHours:
		return fail(http.StatusBadRequest, `give "hours" of up to %d`, mostHours)
	case len(n.Sites) == 0:
		return fail(http.StatusBadRequest, `there is no cloudlet there; name some in "sites"`)
	}
	return nil
}
