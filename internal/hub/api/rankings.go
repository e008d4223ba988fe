package api

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"crest/internal/model/district"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// format is one way to write a ranking.
type format struct {
	contentType string
	encode      func(*server, *ranking.Ranking) ([]byte, error)
}

// pointsFormat is GeoJSON without areas.
const pointsFormat = "geojson?geometry=point"

// formats holds the formats by the ending of their paths.
var formats = map[string]format{
	"json":       {jsonType, func(_ *server, r *ranking.Ranking) ([]byte, error) { return encodeJSON(r) }},
	"csv":        {csvType, (*server).encodeCSV},
	"geojson":    {geoJSONType, (*server).encodeGeoJSON},
	pointsFormat: {geoJSONType, (*server).encodePoints},
	"cap":        {"application/cap+xml", (*server).encodeCAP},
	"kml":        {kmlType, (*server).encodeKML},
	"cot":        {cotType, (*server).encodeCoT},
}

// getRanking serves "latest" or an epoch, in the format that its ending names.
func (s *server) getRanking(w http.ResponseWriter, r *http.Request) error {
	name, ending, hasEnding := strings.Cut(r.PathValue("name"), ".")
	if !hasEnding {
		ending = "json"
	}
	format := ending
	if asksForPoints(r) {
		if format = pointsFormat; ending != "geojson" {
			return fail(http.StatusBadRequest, `"geometry" is only for .geojson`)
		}
	}
	f, ok := formats[format]
	if !ok {
		return surelyNotFound("there is no format %q; use .json, .csv, .geojson, .cap, .kml or .cot", ending)
	}
	var found *ranking.Ranking
	download := r.URL.Query().Has("download")
	prepare := s.inTurn
	if name == "latest" && !download { // it is cached, and must never wait
		prepare = func(_ *http.Request, work func() (*body, error)) (*body, error) { return work() }
	}
	encode := func() (*body, error) {
		revision, err := s.findRanking(name, r)
		if err != nil {
			return nil, err
		}
		if found, err = s.partOf(revision, r.PathValue("district")); err != nil {
			return nil, err
		}
		return s.pageOf(revision, found, redacted(r)).body(format)
	}
	if asksForMore(r) {
		var err error
		if found, err = s.askRanking(name, r); err != nil {
			return err
		}
		prepare, encode = s.inTurn, func() (*body, error) {
			data, err := f.encode(s, found)
			return newBody(data), err
		}
	}
	reply, err := prepare(r, func() (reply *body, err error) {
		if reply, err = encode(); err == nil && download && ending == "csv" {
			reply = newBody(append([]byte(byteOrderMark), reply.text()...))
		}
		return reply, err
	})
	if err != nil {
		return err
	}
	h := w.Header()
	h.Set("Crest-Epoch", strconv.FormatInt(found.Epoch, 10))
	h.Set("Crest-Revision", strconv.Itoa(found.Revision))
	h.Set("Crest-Complete", strconv.FormatBool(found.Complete))
	if download {
		h.Set("Content-Disposition", fmt.Sprintf(`attachment; filename="%s.%s"`, identifier("crest", found), ending))
	}
	reply.serve(w, r, f.contentType)
	return nil
}

func (s *server) findRanking(name string, r *http.Request) (*ranking.Ranking, error) {
	revision, err := queryNumber(r, "revision")
	if err != nil {
		return nil, err
	}
	hasRevision := r.URL.Query().Has("revision")
	if name == "latest" {
		if hasRevision {
			return nil, fail(http.StatusBadRequest, "a revision needs its epoch: ask for /v1/rankings/EPOCH?revision=%d", revision)
		}
		if latest := s.Ledger.Latest(); latest != nil {
			return latest, nil
		}
		return nil, surelyNotFound("no ranking has been published yet; the first comes at the end of an epoch")
	}
	epoch, err := strconv.ParseInt(name, 10, 64)
	if err != nil {
		return nil, fail(http.StatusBadRequest, `%q is not an epoch; use its number, or "latest"`, name)
	}
	if hasRevision {
		return s.revisionOf(epoch, int(revision))
	}
	return s.rankingOf(epoch)
}

// getEpochs lists the published epochs, and the districts that only earlier ones have.
func (s *server) getEpochs(r *http.Request) (any, error) {
	var list struct {
		Epochs          []int64  `json:"epochs"`
		FormerDistricts []string `json:"former_districts,omitempty"`
	}
	list.Epochs = []int64{}
	var last *district.Map
	for _, p := range s.Ledger.Epochs(0) {
		list.Epochs = append(list.Epochs, p.Epoch)
		then := s.Ledger.RulesFor(p.Epoch).Districts
		if then == last {
			continue
		}
		last = then
		for _, d := range then.All() {
			if s.isNoDistrict(d.ID) && holderOf(r).Districts.Cover(d.ID) && !slices.Contains(list.FormerDistricts, d.ID) {
				list.FormerDistricts = append(list.FormerDistricts, d.ID)
			}
		}
	}
	return list, nil
}

// photoIDs returns what the gallery holds now for each ranked event, but for hidden photos.
func (s *server) photoIDs(r *ranking.Ranking) [][]string {
	ids := make([][]string, len(r.Events))
	for i := range r.Events {
		if id, err := catalog.ParseID(r.Events[i].ID); err == nil {
			ids[i], _ = s.sortOutHidden(s.Gallery.PhotosIn(r, uint64(id)))
		}
	}
	return ids
}

func withPhotos(r *ranking.Ranking, ids [][]string) *ranking.Ranking {
	filled := *r
	filled.Events, filled.Districts = slices.Clone(r.Events), nil
	for i := range filled.Events {
		filled.Events[i].Photos = photoLinks(ids[i])
	}
	return &filled
}

// coverage says in words whether a ranking counts the whole fleet.
func coverage(r *ranking.Ranking) string {
	word := "partial"
	if r.Complete {
		word = "complete"
	} else if r.Provisional {
		word = "provisional"
	}
	text := fmt.Sprintf("%s: %d of %d cloudlets", word, len(r.Producers), len(r.Producers)+len(r.Missing))
	if r.InTransit > 0 {
		text += fmt.Sprintf("; carried reports in transit: %d", r.InTransit)
	}
	return text
}

// missingIDs names the missing cloudlets. No ID holds a space.
func missingIDs(r *ranking.Ranking) string {
	ids := make([]string, len(r.Missing))
	for i, m := range r.Missing {
		ids[i] = m.ID
	}
	return strings.Join(ids, " ")
}

// kindsOf also serves for rankings from before events had several kinds.
func kindsOf(e ranking.Event) []string {
	if len(e.Kinds) == 0 {
		return []string{e.Kind}
	}
	return e.Kinds
}

// circles writes each as CAP does: "latitude,longitude kilometres".
func circles(area []ranking.Circle) []string {
	written := make([]string, len(area))
	for i, c := range area {
		written[i] = fmt.Sprintf("%s,%s %.3f", degrees(c.Lat), degrees(c.Lon), float64(c.RadiusM)/1000)
	}
	return written
}

// unresolvedGroups says in words which heavy groups of reports a ranking could not tell apart.
func unresolvedGroups(r *ranking.Ranking) string {
	groups := make([]string, len(r.Unresolved))
	for i, g := range r.Unresolved {
		name := g.Name
		if name == "" && g.Location != nil {
			name = fmt.Sprintf("near %.3f, %.3f", g.Location.Lat, g.Location.Lon)
		}
		groups[i] = fmt.Sprintf("%s (score %d)", cmp.Or(name, g.Guard), g.Score)
		if g.Guard == "unexamined" {
			groups[i] = fmt.Sprintf("unexamined (an event with a score under %d may be missing)", g.Score)
		}
	}
	return strings.Join(groups, "; ")
}

// lastKnown says in words which events a ranking lacks because cloudlets are missing.
func lastKnown(r *ranking.Ranking) string {
	events := make([]string, len(r.LastKnown))
	for i, e := range r.LastKnown {
		events[i] = fmt.Sprintf("%s %s (rank %d at %s)", e.ID, e.Title, e.Rank, e.EndsAt.UTC().Format(time.RFC3339))
	}
	return strings.Join(events, "; ")
}

// totals gives "kind=ranked/reports" for each kind.
func totals(r *ranking.Ranking) string {
	var written []string
	for _, kind := range slices.Sorted(maps.Keys(r.Totals)) {
		written = append(written, fmt.Sprintf("%s=%d/%d", kind, r.Totals[kind].Ranked, r.Totals[kind].Reports))
	}
	return strings.Join(written, "|")
}
