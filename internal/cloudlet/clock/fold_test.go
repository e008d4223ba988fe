package clock

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestThousandsOfOutagesFitARootAndMoveNoCutThatIsGiven(t *testing.T) {
	const boots, each, rootBytes = 20_000, time.Minute, 476 << 10
	var line Timeline
	var stamps []Stamp
	random := rand.New(rand.NewPCG(1, 2))
	for n := range uint64(boots) {
		jitter := time.Duration(random.IntN(1e9))
		line.Resume(fmt.Sprint(n), time.Second+jitter/3, n)
		line.Recover(Reading(each/4), n+1)
		if hearsHub := n%2 == 1; hearsHub {
			line.Observe(sample(each/2+jitter, time.Duration(n)*each+each/2+jitter/7, 0), each/2+jitter, n+1)
			stamps = append(stamps, line.StampOf(n, Reading(each/4)), line.StampOf(n+1, Reading(each/4)))
		}
	}
	var saved bytes.Buffer
	packer, _ := flate.NewWriter(&saved, flate.BestSpeed)
	if err := json.NewEncoder(packer).Encode(line); err != nil || packer.Close() != nil || saved.Len() > rootBytes/2 {
		t.Errorf("it takes %d bytes: %v", saved.Len(), err)
	}
	var last Stamp
	for i, was := range stamps {
		now := line.StampOf(uint64(i+1), Reading(each/4))
		isRecent := i >= boots-maxEntries/2
		if now < max(was, last) || now != was && (isRecent || line.Placed(was+1) || line.Placed((was/2+now/2)+1) || line.Placed(now)) {
			t.Fatalf("report %d has moved from %d to %d", i+1, was, now)
		}
		last = now
	}
}
