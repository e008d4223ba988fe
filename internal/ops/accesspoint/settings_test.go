package accesspoint

import "testing"

func TestARadiosCountryAndChannelMustBeLawful(t *testing.T) {
	for country, highest := range map[string]int{"US": 11, "PR": 11, "GB": 13, "PH": 13, "UK": 0, "ZZ": 0, "EU": 0, "XX": 0} {
		for _, channel := range []int{1, 11, 12, 13} {
			if err := (Settings{WiFi: "Report here", Country: country, Channel: channel}).CheckLaw(); (err == nil) != (channel <= highest) {
				t.Errorf("channel %d in %s: %v", channel, country, err)
			}
		}
	}
}
