package importer

import (
	"fmt"
	"strings"
	"testing"

	"crest/internal/model/geo"
)

const logHeader = "ID,Phone,Text,Lat,Lon\n"

// logRows gives each of 20 phones a row in the north.
func logRows(firstID int, text string) (rows string) {
	for n := range 20 {
		rows += fmt.Sprintf("%d,504-555-01%02d,%s,29.9,-90\n", firstID+n, n, text)
	}
	return rows
}

// saveLogFormerly saves logRows(1, "Fire") as the second release did.
func saveLogFormerly(t *testing.T, to ...*station) {
	for n := range 20 {
		saveFormerly(t, fmt.Sprintf(`{"id":"%d","reporter":"50455501%02d","text":"Fire","location":{"lat":29.9,"lon":-90},"contact":"504-555-01%02[2]d"}`, 1+n, n), to...)
	}
}

// splitSenders returns an error if some reporter is at two of the cloudlets.
func splitSenders(t *testing.T, all ...*station) error {
	homes := map[string]*station{}
	for _, s := range all {
		for _, r := range s.reports(t) {
			if home := homes[r.Reporter]; home != nil && home != s {
				return fmt.Errorf("%s is at %s and at %s", r.Reporter, home.ID, s.ID)
			}
			homes[r.Reporter] = s
		}
	}
	return nil
}

func TestEnrollingACloudletMovesNoRowAndNoSender(t *testing.T) {
	all, file := northAndSouth(t), logHeader+logRows(1, "Fire")
	expect(t, file, Options{}, Counts{Saved: 20}, all...)
	all = append(all, newStation(t, "new"))
	all[2].Enrolled = true
	expect(t, file, Options{}, Counts{Repeated: 20}, all...)
	expect(t, logHeader+logRows(21, "Gas"), Options{}, Counts{Saved: 20}, all...)
	must(t, splitSenders(t, all...))

	all[0].Retired, all[1].Retired = true, true
	expect(t, logHeader+logRows(41, "Flood"), Options{}, Counts{Saved: 20}, all...)
	if all[2].log.Head() != 20 {
		t.Errorf("the last cloudlet in service holds %q", all[2].texts(t))
	}
}

func TestRetiringASecondCloudletMovesOnlyItsOwnRows(t *testing.T) {
	var all []*station
	for _, id := range strings.Fields("a b c d e") {
		all = append(all, newStation(t, id))
	}
	file := logHeader + logRows(1, "Fire")
	all[0].Retired, all[1].Retired = true, true
	expect(t, file, Options{}, Counts{Saved: 20}, all...)
	all[2].Retired = true
	moved := int(all[2].log.Head())
	expect(t, file, Options{}, Counts{Saved: moved, Repeated: 20 - moved}, all...)
}

func TestASendersNewRowsJoinThoseThatAnEarlierReleaseSent(t *testing.T) {
	all := append(northAndSouth(t), newStation(t, "far"))
	all[2].Site = new(geo.FromDegrees(20, -90))
	saveLogFormerly(t, all...)
	grown := logHeader + logRows(1, "Fire") + logRows(21, "Gas") + strings.ReplaceAll(logRows(41, "Flood"), "29.9,-90", ",")
	expect(t, grown, Options{}, Counts{Repeated: 20, Saved: 40}, all...)
	expect(t, grown, Options{}, Counts{Repeated: 60}, all...)
	expect(t, logHeader+logRows(21, "Gas"), Options{}, Counts{Repeated: 20}, all...)
	must(t, splitSenders(t, all...))
}

func TestACorrectionFollowsItsOriginalFromAnotherRoute(t *testing.T) {
	const header = "id,reporter,producer,text,corrects_id\n"
	for home, other := range []string{"south", "north"} {
		for _, producer := range []string{other, ""} {
			all := northAndSouth(t)
			file := header + "1,ann," + all[home].ID + ",Fire,\n2,ann," + producer + ",Gas,1\n"
			expect(t, file, Options{}, Counts{Saved: 2}, all...)
			expect(t, file, Options{}, Counts{Repeated: 2}, all...)
			if got := all[home].reports(t); len(got) != 2 || got[1].Corrects != 1 {
				t.Errorf("with the producer %q, %s holds %+v", producer, all[home].ID, got)
			}
		}
	}
}

func TestRowsAtAnotherCloudletThanTheirOwnWaitWhileItIsDown(t *testing.T) {
	all := append(northAndSouth(t), newStation(t, "far"))
	o, file := Options{Strays: StraysIn(t.TempDir())}, logHeader+"1,,Fire,29.9,-90\n2,,Gas,29.1,-90\n"
	all[0].Retired = true
	expect(t, file, o, Counts{Saved: 2}, all...)
	all[0].Retired = false
	expect(t, file, Options{}, Counts{Repeated: 2}, all...)
	all[1].URL = newStation(t, "gone").URL + "/gone"
	expect(t, file+"3,,Flood,29.9,-90\n", o, Counts{Unsent: 2, Saved: 1}, all...)
}

func TestASenderIsFoundWhereverTheirNewRowIsPinned(t *testing.T) {
	all := append(northAndSouth(t), newStation(t, "far"))
	saveLogFormerly(t, all...)
	moved := logHeader + strings.ReplaceAll(logRows(21, "Gas"), "29.9,", "29.1,") + strings.ReplaceAll(logRows(41, "Flood"), "29.9,-90", ",")
	expect(t, moved, Options{}, Counts{Saved: 40}, all...)
	expect(t, moved, Options{}, Counts{Repeated: 40}, all...)
	must(t, splitSenders(t, all...))
}
