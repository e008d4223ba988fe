package outage

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/config"
	"crest/internal/model/report"
)

// drawConversations returns what each of some phones writes, in three rounds.
func drawConversations(dice *rand.Rand) (phones [][3]string) {
	plots := [][3]string{
		{"We are trapped in the attic", "@", "~"},
		{"We are trapped at @", "~", "My father is not breathing"},
		{"Help we are trapped", "My father is not breathing", "@"},
		{"@", "We are trapped in the attic", "~"},
		{"We are trapped at @", "We are still trapped, the water is rising", "We have been rescued"},
		{"We are trapped at @", "We have been rescued", "No wait, the water is coming back"},
		{"My mother is trapped under the roof at @", "Help, @ is on fire", "The fire is out"},
		{"40 residents are trapped at @", "The power is out", "The power is back"},
		{"My mother is trapped at @", "My brother is trapped at 7 Oak Avenue", "~"},
		{"Estamos atrapados en el techo", "@", "~"},
	}
	for _, i := range dice.Perm(len(plots)) {
		remark := []string{"Is anybody coming?", "The dog is with us", "There is no boat"}[dice.IntN(3)]
		fill := strings.NewReplacer("@", fmt.Sprint(10+dice.IntN(90), " Elm Street"), "~", remark).Replace
		phones = append(phones, [3]string{fill(plots[i][0]), fill(plots[i][1]), fill(plots[i][2])})
	}
	return phones
}

// numberOf gives a phone another number for each way.
func numberOf(way, phone int) string { return fmt.Sprintf("+1504555%d%03d", way+1, phone) }

// crewsView gives all that the rows with an address show of one phone. By SMS, a relative's plea has a row without one too.
func crewsView(rows []calls.Row, number string) (view []string) {
	for _, row := range rows {
		if row.Name == "" || !strings.HasSuffix(row.Contact, number[len(number)-4:]) {
			continue
		}
		var said []string
		for _, past := range row.History {
			said = append(said, past.Text)
		}
		view = append(view, fmt.Sprintf("%s %s, clear %t, %q: %q", row.State, row.Name, row.AllClear, row.Reasons, said))
	}
	slices.Sort(view)
	return view
}

const gatewaySecret = "sixteen-characters"

// addGateway restarts a cloudlet with settings for Kannel.
func (r *rig) addGateway(cloudlet int) {
	revive, node := kill(r, cloudlet), r.layout.Cloudlets[cloudlet]
	path, settings := node.Command[slices.Index(node.Command, "--config")+1], map[string]any{}
	text, err := os.ReadFile(path)
	r.must(err)
	r.must(json.Unmarshal(text, &settings))
	settings["sms"] = config.SMS{Gateway: config.Kannel, Secret: gatewaySecret, Account: "crest", Number: "+15045550100", SendURL: node.URL + "/unused"}
	text, _ = json.Marshal(settings) // It was read from JSON.
	r.must(os.WriteFile(path, text, 0o600))
	revive()
	r.awaitReady(node)
}

func TestConversationsGiveTheSameRowsByEveryWay(t *testing.T) {
	r, dice, began := start(t, plan{}), rand.New(rand.NewPCG(49, 1)), time.Now().Add(-time.Minute)
	phones := drawConversations(dice)
	r.addGateway(far)
	r.settled()
	restart := func() { kill(r, far)(); r.awaitReady(r.layout.Cloudlets[far]) }
	restartHub := func() { killHub(r)(); r.awaitReady(r.layout.Hubs[0]) }
	post := func(way, round int) {
		for _, n := range dice.Perm(len(phones)) {
			r.call(report.Report{Reporter: "app" + numberOf(way, n), Contact: numberOf(way, n), Text: phones[n][round]})
		}
	}
	text := func(way, round int) {
		for _, twice := range dice.Perm(2 * len(phones)) {
			n := twice / 2
			query := url.Values{"password": {gatewaySecret}, "id": {fmt.Sprint(round)}, "from": {numberOf(way, n)}, "time": {fmt.Sprint(began.Unix() + int64(10*round))}, "text": {phones[n][round]}}
			if status, answer := exchange(http.MethodGet, r.layout.Cloudlets[far].URL+"/v1/sms?"+query.Encode(), nil, nil); status != http.StatusOK {
				t.Fatalf("a text gets %d: %s", status, answer)
			}
		}
	}
	sheet := "time,phone,message\n"
	load := func(way, round int) { // Each file has the earlier rows too.
		for n := range phones {
			sheet += fmt.Sprintf("%s,%s,%q\n", began.Add(time.Duration(round)*10*time.Second).UTC().Format(time.RFC3339), numberOf(way, n), phones[n][round])
		}
		r.crest("import", r.write("hotline.csv", sheet))
	}
	var heal func()
	cutOff, nothing := func() { heal = cut(r, far) }, func() {}
	carry := func() {
		bundle := filepath.Join(t.TempDir(), "p2.zip")
		r.crest("bundle", "take", bundle, "p2")
		r.crest("bundle", "load", bundle)
	}
	ways := []struct {
		name         string
		send         func(way, round int)
		before       func()
		fault, after func()
	}{
		{"link", post, nothing, nothing, nothing},
		{"restart", post, nothing, restart, restartHub},
		{"SMS", text, nothing, restart, nothing},
		{"import", load, nothing, restartHub, nothing},
		{"cut", post, cutOff, nothing, func() { restartHub(); heal(); r.settled() }},
		{"bundle", post, cutOff, carry, nothing},
	}
	compare := func(way int) {
		rows := r.rowsWithAllOf(way, phones)
		for n := range phones {
			if got, want := crewsView(rows, numberOf(way, n)), crewsView(rows, numberOf(0, n)); !slices.Equal(got, want) || len(got) == 0 {
				t.Errorf("%q\nby %s: %s\nby link: %s", phones[n], ways[way].name, got, want)
			} else if isClear := strings.Contains(fmt.Sprint(got), "clear true"); isClear != (phones[n][2] == "We have been rescued") {
				t.Errorf("by %s, %q gives %s", ways[way].name, phones[n], got)
			}
		}
	}
	for way, by := range ways {
		by.before()
		for round := range phones[0] {
			by.send(way, round)
			by.fault()
		}
		by.after()
		compare(way)
	}
	heal()
	r.settled()
	for way := range ways {
		compare(way)
	}
}

// rowsWithAllOf returns every row, once each message that was sent one way is in one.
func (r *rig) rowsWithAllOf(way int, phones [][3]string) (rows []calls.Row) {
	for n, said := range phones {
		for _, words := range said {
			isIt := func(p calls.Past) bool { return p.Text == words && strings.HasSuffix(p.Contact, numberOf(way, n)[8:]) }
			isShown := func() bool {
				return slices.ContainsFunc(rows, func(row calls.Row) bool { return slices.ContainsFunc(row.History, isIt) })
			}
			r.until(fmt.Sprintf("a row has %q from %s", words, numberOf(way, n)), func() bool {
				if !isShown() {
					rows = get[callsPage](r, "/v1/calls?state=all&limit=200").Calls
				}
				return isShown()
			})
		}
	}
	return rows
}

func TestACarriedPleaFromAShelterIsNotTakenToBeThere(t *testing.T) {
	r := start(t, plan{})
	r.settled()
	defer cut(r, far)()
	for _, text := range []string{"My mother is trapped in her attic", "My mother is trapped at 12 Elm Street"} {
		r.call(report.Report{Reporter: text, Text: text, Location: &report.Location{Lat: 29.32003, Lon: -89.90002, AccuracyM: 10}})
	}
	bundle := filepath.Join(t.TempDir(), "p2.zip")
	r.crest("bundle", "take", bundle, "p2")
	r.crest("bundle", "load", bundle)
	for _, row := range r.callsUntil("both have come", func(p callsPage) bool { return len(p.Calls) == 2 }).Calls {
		if !row.AtCloudlet {
			t.Errorf("%q is at %v, to %d m", row.Text, row.Location, row.PrecisionM)
		}
	}
}
