package test

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"crest/internal/model/ranking"
)

func TestRealFilesAreRankedByPlaceAndOnce(t *testing.T) {
	t.Parallel()
	const data = "../../shared/data/"
	if _, err := os.Stat(data); err != nil {
		t.Skip("the real data is not beside the checkout")
	}
	program := lay(t, 1).program
	rank := func(file string) (got ranking.Ranking) {
		out, err := exec.CommandContext(t.Context(), program, "rank", data+file, "--window", "all").Output()
		if err != nil || json.Unmarshal(out, &got) != nil || len(got.Events) == 0 {
			t.Fatalf("ranking %s: %v: %s", file, err, out)
		}
		return got
	}
	// Chicago gives the address on Lexington Street to calls that have no place.
	noPlace := regexp.MustCompile(`(?i)\b(at|around|near) .*(2111 W Lexington|Graffiti|Sweeping|Mobility|Vacant|Complaint|Violation|Encampment)`)
	for _, file := range []string{"incidents/chicago_311_2021.csv", "incidents/sandiego_get_it_done_2021.csv"} {
		for _, e := range rank(file).Events {
			if noPlace.MatchString(e.Title) {
				t.Errorf("%s: rank %d is %q", file, e.Rank, e.Title)
			}
		}
	}
	tweets := rank("messages/crisislex/2013_West_Texas_explosion-tweets_labeled.csv").Events
	if first := tweets[0]; first.Kind != "explosion" || first.Reporters < 200 || len(tweets) > 1 && tweets[1].Reporters > first.Reporters/20 || len(tweets) > 4 {
		t.Errorf("one explosion is ranked as %+v", tweets)
	}
}
