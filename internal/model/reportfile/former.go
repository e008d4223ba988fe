package reportfile

import (
	"cmp"
	"context"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/araddon/dateparse"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// secondRow reads a row as the second release did, which took each field's best cell as it stood.
// It returns nil for a row that was bad.
func (m mapping) secondRow(in table.Row) *Row {
	m.second = true
	r := m.build(&Row{At: in.At}, slices.Clone(in.Cells))
	if r.Err != nil || r.Validate(len(r.NamedPhotos)) != nil {
		return nil
	}
	return r
}

// The first release read rows otherwise: a phone number as written, and a place as part of the text.
// Cloudlets hold what it saved, so its reading is kept here, to know those rows again. It must not change.

var formerNames = map[int]string{
	idField: "uuid guid uniqueid uniquekey identifier serial serialnumber number no num reference ref folio numero",
	reporterField: "reporterid deviceid device senderid sender userid user username author reportedby " +
		"submittedby callerid caller phone phonenumber remitente usuario telefono expediteur",
	producerField: "producerid cloudlet cloudletid",
	receivedField: "receivedat",
	dateField: "createddate createdate creationdate datecreated daterequested requesteddate datereported " +
		"reporteddate datereceived receiveddate dateopened openeddate opendate datesubmitted submitteddate postdate fecha",
	timeField: "timestamp datetime createdat created createdtime requesteddatetime reportedat reported " +
		"submittedat submitted sentat opened when fechahora fechayhora hora heure",
	titleField: "subject headline summary titulo asunto titre",
	textField:  "description message details body content report narrative comment comments notes note remarks texto descripcion mensaje texte", //nolint:misspell // Spanish
	placeField: "address streetaddress fulladdress locationname locationdescription placename landmark location " +
		"where coordinates latlon latlng position direccion lugar ubicacion adresse lieu",
	tagsField:       "tag hashtags categories category servicename type kind labels keywords etiquetas categoria categorias categorie tipo",
	departmentField: "recordtype agency ownerdepartment division",
	latField:        "latitude latitud locationlat locationlatitude positionlat positionlatitude",
	lonField:        "longitude lng long longitud locationlon locationlng locationlongitude positionlon positionlng positionlongitude",
	accuracyField:   "accuracym locationaccuracym locationaccuracy horizontalaccuracy precision",
	photosField:     "photo photofile images image picture foto fotos",
}

func (f *File) formerSchema() table.Schema {
	s := table.Schema{
		Fields: make([]table.Field, len(fields)), Chosen: map[string]string{}, WholeNames: true,
		Qualifiers: strings.Fields("incident report case service request sr ticket call complaint issue problem message tweet public gps geo"),
		CallerUses: true,
		Needs:      [][]string{{"text", "title", "tags", "photos"}},
	}
	for i, synonyms := range formerNames {
		s.Fields[i] = table.Field{Name: fields[i].Name, Synonyms: synonyms, Spread: f.Layout.JSON}
		if column, decided := f.options.choice(i); decided {
			s.Chosen[fields[i].Name] = column
		}
	}
	return s
}

// EachFormer calls each with the good rows as the first release read them. Call it after Survey.
func (f *File) EachFormer(ctx context.Context, each func(*Row) error) error {
	if f.reader.Rereads() {
		return nil // it took no workbooks
	}
	reader, err := table.NewReader(io.NewSectionReader(f.file, 0, math.MaxInt64), f.formerSchema())
	if err != nil {
		return nil //nolint:nilerr // it refused this file too
	}
	for row := range table.Convert(reader, f.formerRow) {
		if row != nil {
			if err := cmp.Or(ctx.Err(), each(row)); err != nil {
				return err
			}
		}
	}
	return reader.Err()
}

// formerRow returns nil for a bad row.
func (f *File) formerRow(in table.Row) *Row {
	if in.Err != nil {
		return nil
	}
	r, cells, verbatim := &Row{At: in.At}, in.Cells, f.Layout.JSON
	if !verbatim {
		if tidy(cells); strings.EqualFold(cells[reporterField].Text, "anonymous") {
			cells[reporterField].Text = ""
		}
	}
	r.ID, r.Reporter, r.Producer = cells[idField].Text, cells[reporterField].Text, cells[producerField].Text
	r.Text = joinText(cells[titleField].Text, ". ", cells[textField].Text)
	if r.Tags = append(cells[tagsField].List, splitTags(cells[tagsField].Text)...); r.Empty() && !verbatim {
		r.Tags = splitTags(cells[departmentField].Text)
	}
	r.setPhotos(append(cells[photosField].List, splitList(cells[photosField].Text)...))
	r.Time = cmp.Or(cells[timeField].Text, cells[dateField].Text)
	if date := cells[dateField].Text; date != "" && formerClock.MatchString(cells[timeField].Text) {
		r.Time = date + " " + r.Time
	}
	if !verbatim {
		r.Time = formerTime(r.Time, f.options.Dates)
	}
	placed := r.setFormerPlace(cells, verbatim)
	if r.Normalize(); !placed || r.Validate(len(r.Photos)) != nil {
		return nil
	}
	return r
}

var (
	formerPosition = regexp.MustCompile(`^\(?(-?\d+\.\d+)[,; ]+(-?\d+\.\d+)\)?$`)
	formerClock    = regexp.MustCompile(`^\d{1,2}:\d\d[^/-]*$`)
	formerDate     = regexp.MustCompile(`^(\d{1,2})[/.-](\d{1,2})[/.-](\d{4}|\d{2})\b,?`)
)

func (r *Row) setFormerPlace(cells []table.Cell, verbatim bool) (ok bool) {
	lat, lon, place := cells[latField].Text, cells[lonField].Text, cells[placeField].Text
	if pair := formerPosition.FindStringSubmatch(place); pair != nil {
		lat, lon, place = cmp.Or(lat, pair[1]), cmp.Or(lon, pair[2]), ""
	}
	if !r.Empty() && !strings.Contains(r.Text, place) {
		r.Text = strings.TrimSpace(r.Text + " at " + place)
	}
	if lat == "" || lon == "" {
		return true
	}
	l := &report.Location{AccuracyM: r.accuracy(cells[accuracyField].Text, strings.Contains(lat+lon, ","))}
	var latOK, lonOK bool
	l.Lat, latOK = formerDegrees(lat, "N", "S")
	l.Lon, lonOK = formerDegrees(lon, "E", "W")
	if r.Location = l; !verbatim {
		l.Lat, l.Lon = math.Round(l.Lat*1e6)/1e6, math.Round(l.Lon*1e6)/1e6
	}
	return latOK && lonOK
}

func formerDegrees(cell, positive, negative string) (float64, bool) {
	cell = strings.ToUpper(cell)
	n, ok := table.Number(strings.Trim(cell, "°º "+positive+negative))
	if strings.HasPrefix(cell, negative) || strings.HasSuffix(cell, negative) {
		n = -math.Abs(n)
	}
	return n, ok
}

func formerTime(written, order string) string {
	const longest = 64
	t, err := time.Parse(time.RFC3339, written)
	switch {
	case err == nil:
	case written == "" || len(written) > longest:
		return written
	case serialDate.MatchString(written):
		days, _ := table.Number(written)
		t = time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC).Add(time.Duration(days*secondsPerDay+0.5) * time.Second)
	default:
		if t, err = dateparse.ParseIn(formerMonthFirst(written, order), time.UTC); err != nil || t.Year() <= 0 {
			return written
		}
	}
	return t.UTC().Format(time.RFC3339Nano)
}

func formerMonthFirst(written, order string) string {
	parts := formerDate.FindStringSubmatch(written)
	if parts == nil {
		return written
	}
	month, day := parts[1], parts[2]
	first, _ := strconv.Atoi(month)
	if second, _ := strconv.Atoi(day); first > 12 || second <= 12 && order == DayFirst {
		month, day = day, month
	}
	return month + "/" + day + "/" + parts[3] + written[len(parts[0]):]
}
