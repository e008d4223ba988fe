package reportfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"crest/internal/base/table"
)

// The positions of the fields in a row.
const (
	idField = iota
	reporterField
	phoneField
	contactField
	producerField
	receivedField
	dateField
	timeField
	zoneField
	titleField
	textField
	notesField
	tagsField
	departmentField
	dangerField
	placeField
	positionField
	latField
	lonField
	accuracyField
	photosField
	// The fields from here on are crest's own, and have no other names.
	hereField
	landmarkField
	landmarkLatField
	landmarkLonField
	photoLatField
	photoLonField
	photoAccuracyField
	correctsField
	correctsIDField
	withdrawsField
	photoCountField
	seqField
	recordHashField
	relayedField
	photosOnlyField
	formerSiteField
	hereAtField
	lapsedField
	truthField
)

// notTheReport matches the names of columns that describe something else.
var notTheReport = regexp.MustCompile(`\b(status|resolution|closed?|action|response|agency|department|location|address|place|photo|image|url|name|type|category|code|contact|user|author|profile|truth)\b`)

var fields = []table.Field{
	idField: {Name: "id", Synonyms: "uuid guid uniqueid uniquekey identifier serial serialnumber number no num reference ref folio numero " +
		"postid metainstanceid instanceid key globalid objectid"},
	reporterField: {Name: "reporter", Synonyms: "reporterid deviceid device senderid sender userid user username author reportedby " +
		"submittedby caller from contactid submitterid submittername imei accountid remitente usuario expediteur"},
	phoneField: {Name: "phone", Synonyms: "phonenumber callerid callernumber telephone tel mobile msisdn contactnumber callback callbacknumber telefono celular",
		Like:   regexp.MustCompile(`\b(phone|telephone|telefono|mobile|cell|cellphone|celular|whatsapp|msisdn)( (number|no|num))?$|^(phone|telephone|numero de tel\w*)\b`),
		Unlike: regexp.MustCompile(`\b(office|agency|department|enumerator|operator|staff|type|has|have|source)\b`)},
	contactField:  {Name: "contact", Synonyms: "contactinfo contactdetails email contacto"},
	producerField: {Name: "producer", Synonyms: "producerid cloudlet cloudletid"},
	receivedField: {Name: "received", Synonyms: "receivedat"},
	dateField: {Name: "date", Synonyms: "createddate createdate creationdate datecreated daterequested requesteddate datereported " +
		"reporteddate datereceived receiveddate dateopened openeddate opendate datesubmitted submitteddate postdate fecha submissiondate sentdate",
		Like: regexp.MustCompile(`^date of (the )?(incident|report|call|event)`)},
	timeField: {Name: "time", Synonyms: "timestamp datetime createdat created createdtime requesteddatetime reportedat reported " +
		"submittedat submitted sentat opened when fechahora fechayhora hora heure starttime start submissiontime datesent horodateur marcatemporal",
		Like: regexp.MustCompile(`^(date and )?time of (the )?(incident|report|call|event)`)},
	zoneField:  {Name: "timezone", Synonyms: "tz utcoffset"},
	titleField: {Name: "title", Synonyms: "subject headline summary titulo asunto titre", Spread: true},
	textField: {Name: "text", Synonyms: "description message details body content report narrative unstructureddescription fulltext " +
		"texto descripcion mensaje texte", //nolint:misspell // Spanish
		Like:   regexp.MustCompile(`\b(describe|description|details|narrative|descripcion|describa|decrivez|happened|happening|que (paso|ocurrio|sucede))\b`), //nolint:misspell // Spanish
		Unlike: notTheReport, Holds: holdsProse, Spread: true},
	notesField: {Name: "notes", Synonyms: "comment comments note remarks observations observaciones comentarios commentaire",
		Like: regexp.MustCompile(`^(any )?(other|additional|further) (comments|notes|remarks)$`), Spread: true},
	tagsField: {Name: "tags", Synonyms: "tag hashtags categories category categoriestag categoriescategorytitle servicename type kind labels keywords nature " +
		"etiquetas categoria categorias categorie tipo",
		Like: regexp.MustCompile(`^((what )?(type|kind)|tipo) (of|de|d) (incident|emergenc|problem|event|damage|hazard|report)|^(emergency|event|damage|hazard) type$`), Spread: true},
	departmentField: {Name: "department", Synonyms: "recordtype agency agencyresponsible ownerdepartment division"},
	dangerField:     {Name: "danger", Synonyms: "lifeindanger lifethreatening"},
	placeField: {Name: "place", Synonyms: "address streetaddress fulladdress locationname locationdescription placename landmark location " +
		"where direccion lugar ubicacion adresse lieu",
		Like: regexp.MustCompile(`^(where|donde)\b|^(location|address) (of\b|\d$)`), Unlike: regexp.MustCompile(`\b(user|author|profile|truth)\b`), Spread: true},
	positionField: {Name: "position", Synonyms: "coordinates coords latlon latlng latlong geopoint geolocation gps geometry geom thegeom wkt point coordenadas",
		Like:   regexp.MustCompile(`\b(coords|coordinates|coordenadas|coordonnees|gps|geojson|geopoint|wkt)$|\blat\w* (and |y )?(lon|lng)|\b(lon|lng)\w* ?lat`),
		Unlike: regexp.MustCompile(`^truth|\b(has|have)\b`), Holds: holdsPositions, Unless: "lat", Spread: true},
	latField: byValuesToo(table.Lat),
	lonField: byValuesToo(table.Lon),
	accuracyField: {Name: "accuracy", Synonyms: "accuracym locationaccuracym locationaccuracy horizontalaccuracy precision",
		Like: regexp.MustCompile(`\b(accuracy|precision)$`), Spread: true},
	photosField: {Name: "photos", Synonyms: "photo photofile images image picture foto fotos mediaurl"},

	hereField:          {Name: "here"},
	landmarkField:      {Name: "landmark.name"},
	landmarkLatField:   {Name: "landmark.lat"},
	landmarkLonField:   {Name: "landmark.lon"},
	photoLatField:      {Name: "photo_location.lat"},
	photoLonField:      {Name: "photo_location.lon"},
	photoAccuracyField: {Name: "photo_location.accuracy_m"},
	correctsField:      {Name: "corrects"},
	correctsIDField:    {Name: "corrects_id"},
	withdrawsField:     {Name: "withdraws"},
	photoCountField:    {Name: "photo_count"},
	seqField:           {Name: "seq"},
	recordHashField:    {Name: "record_hash"},
	relayedField:       {Name: "relayed"},
	photosOnlyField:    {Name: "photos_only"},
	formerSiteField:    {Name: "former_site"},
	hereAtField:        {Name: "here_at"},
	lapsedField:        {Name: "lapsed"},
	truthField:         {Name: "truth"},
}

// ownNames gives the field for each name in a workload or an export.
var ownNames = func() map[string]string {
	names := map[string]string{"location.lat": "lat", "location.lon": "lon", "location.accuracy_m": "accuracy"}
	for i, field := range fields {
		if i >= hereField || slices.Contains(strings.Fields("id reporter contact producer received time text tags danger place photos"), field.Name) {
			names[field.Name] = field.Name
		}
	}
	return names
}()

// isOwn knows a workload or an export. Its unknown fields mean nothing, as they mean nothing to a cloudlet.
func isOwn(names []string) bool {
	has := func(wanted ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(wanted, name) })
	}
	return has("producer") && has("received", "seq") &&
		(has("text") || !has("message", "description")) && (has("location.lat") || !has("lat", "latitude"))
}

// holdsProse knows a column of different sentences.
func holdsProse(values []string) bool {
	const leastWords = 4
	sentences := map[string]bool{}
	for _, value := range values {
		if first := []rune(value)[0]; len(strings.Fields(value)) >= leastWords && !unicode.IsDigit(first) && !strings.ContainsRune("{[-", first) && !isPosition(value) {
			sentences[value] = true
		}
	}
	return 2*len(sentences) > len(values)
}

func holdsPositions(values []string) bool {
	// Two whole numbers are likelier a range, or a number with a decimal comma.
	others := slices.DeleteFunc(slices.Clone(values), func(value string) bool { return strings.ContainsAny(value, ".°+") && isPosition(value) })
	return 2*len(others) < len(values)
}

var fineDegrees = regexp.MustCompile(`^-?([1-9]\d?|1[0-7]\d)[.,]\d{4,}$`)

// byValuesToo keeps degrees under an unknown name from being lost. Two such columns make the user choose.
func byValuesToo(coordinate table.Field) table.Field {
	coordinate.Unless = "position"
	coordinate.Holds = func(values []string) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(values), fineDegrees.MatchString)) < len(values)
	}
	return coordinate
}

// FieldNames lists the fields that people choose columns for.
func FieldNames() []string {
	names := make([]string, hereField)
	for i := range names {
		names[i] = fields[i].Name
	}
	return names
}

// choice returns the column that the user gave for a field, and whether they gave one, or none.
func (o Options) choice(field int) (column string, decided bool) {
	for _, choice := range o.Columns {
		name, given, _ := strings.Cut(choice, "=")
		if strings.EqualFold(strings.TrimSpace(name), fields[field].Name) {
			column, decided = strings.TrimSpace(given), true
		}
	}
	return column, decided
}

func (o Options) leavesOutPhotos() bool {
	column, decided := o.choice(photosField)
	return decided && column == ""
}

func (o Options) schema() (table.Schema, error) {
	chosen := map[string]string{}
	if !o.Truth {
		chosen["truth"] = ""
	}
	for _, choice := range o.Columns {
		field, column, ok := strings.Cut(choice, "=")
		if field = strings.ToLower(strings.TrimSpace(field)); !ok || !slices.Contains(FieldNames(), field) && (ownNames[field] == "" || field == "truth") {
			return table.Schema{}, fmt.Errorf("--column %s: write FIELD=COLUMN, where FIELD is one of %s", choice, strings.Join(FieldNames(), ", "))
		}
		chosen[field] = strings.TrimSpace(column)
	}
	// A choice also rules out the fields that would stand in for it.
	ruleOut := func(field string, applies bool) {
		if _, decided := chosen[field]; applies && !decided {
			chosen[field] = ""
		}
	}
	if o.leavesOutPhotos() {
		delete(chosen, "photos") // Their names still tell rows apart.
	}
	_, reporter := chosen["reporter"]
	ruleOut("phone", reporter)
	ruleOut("notes", chosen["text"] != "")
	ruleOut("lat", chosen["position"] != "")
	lat, decided := chosen["lat"]
	ruleOut("lon", decided && lat == "")
	return table.Schema{
		Fields: fields,
		Qualifiers: []string{"incident", "report", "case", "service", "request", "sr", "ticket", "call", "complaint",
			"issue", "problem", "message", "tweet", "public", "gps", "geo", "your"},
		Chosen: chosen, Part: o.Sheet, CallerUses: true, Spare: sortOfSpare, CheckGroups: o.checkGroups,
		ChoosePart: "name one with --sheet NAME, and import each that holds reports in turn",
		Needs:      [][]string{{"text", "title", "notes", "tags", "photos"}},
		Remedy:     "add a header line, or name the column with --column text=NAME",
		Choose:     "name the column with --column %[1]s=NAME, or take none with --column %[1]s=",
		IsOwn:      isOwn, Own: ownNames,
	}, nil
}
