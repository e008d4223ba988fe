package api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// feedToken is the query parameter in which a program that can send no header gives its token.
const feedToken = "token"

// TokenOf returns the token in a request's address or header, or "".
func TokenOf(r *http.Request) string { return cmp.Or(r.URL.Query().Get(feedToken), bearerOf(r)) }

// takeFeedToken moves a token from the address to the header, so that no later handler, error or log
// can repeat it. Addresses end up in other people's logs and files, so only a feed's token is taken there.
func (s *server) takeFeedToken(r *http.Request) (*http.Request, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil || !query.Has(feedToken) {
		return r, nil //nolint:nilerr // the route refuses a query that cannot be read
	}
	token := query.Get(feedToken)
	if holder, known := s.Tokens.Identify(token); known && !holder.Role.IsFeed() {
		return nil, fail(http.StatusForbidden, "only a feed's token may stand in an address; revoke this one, and make one with `crest token create NAME --role feed`")
	}
	query.Del(feedToken)
	r = r.Clone(r.Context())
	r.URL.RawQuery, r.RequestURI = query.Encode(), ""
	r.Header.Set("Authorization", "Bearer "+token)
	return r, nil
}

// atomFeed is the index that CAP readers and aggregators poll.
type atomFeed struct {
	XMLName xml.Name    `xml:"http://www.w3.org/2005/Atom feed"`
	ID      string      `xml:"id"`
	Title   string      `xml:"title"`
	Updated string      `xml:"updated"`
	Author  string      `xml:"author>name"`
	Entries []atomEntry `xml:"entry"`
}

type atomEntry struct {
	ID      string `xml:"id"`
	Title   string `xml:"title"`
	Updated string `xml:"updated"`
	Summary string `xml:"summary"`
	Link    struct {
		Type string `xml:"type,attr"`
		Href string `xml:"href,attr"`
	} `xml:"link"`
}

// getAlerts lists the latest CAP message, which replaces all earlier ones, or none if a restore has lost that. Its link carries a feed's own token, and no other.
func (s *server) getAlerts(w http.ResponseWriter, r *http.Request) error {
	district, err := s.oneDistrictAskedFor(r)
	if err != nil {
		return err
	}
	latest, rankings := s.Ledger.Latest(), "rankings"
	if latest != nil && district != "" {
		latest, rankings = latest.OfDistrict(district), "districts/"+district+"/rankings"
	}
	sender := "crest-" + s.identity().ID
	feed := atomFeed{ID: strings.TrimSuffix("urn:crest:"+sender+":"+district, ":"), Title: s.titled("crest: the top events"), Updated: s.Now().UTC().Format(time.RFC3339), Author: sender}
	if latest != nil && !s.Ledger.LatestIsReplaced() {
		feed.Updated = latest.PublishedAt.UTC().Format(time.RFC3339)
		entry := atomEntry{
			ID: "urn:crest:" + identifier(sender, latest), Updated: feed.Updated,
			Title: s.titled(fmt.Sprintf("Epoch %d, revision %d", latest.Epoch, latest.Revision)), Summary: fmt.Sprintf("%d events, %s", len(latest.Events), coverage(latest)),
		}
		// The link is relative, since only the reader knows the scheme, host and path by which it reaches a hub behind a proxy.
		link := url.URL{Path: fmt.Sprintf("%s/%d.cap", rankings, latest.Epoch)}
		query := url.Values{"revision": {fmt.Sprint(latest.Revision)}}
		if holderOf(r).Role.IsFeed() {
			query.Set(feedToken, bearerOf(r))
		}
		link.RawQuery = query.Encode()
		entry.Link.Type, entry.Link.Href = formats["cap"].contentType, link.String()
		feed.Entries = []atomEntry{entry}
	}
	data, err := xml.MarshalIndent(feed, "", "  ")
	if err == nil {
		newBody(append([]byte(xml.Header), data...)).serve(w, r, "application/atom+xml")
	}
	return err
}
