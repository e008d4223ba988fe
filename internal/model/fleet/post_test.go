package fleet

import (
	"strings"
	"testing"

	"crest/internal/model/config"
)

func TestAPostServesThoseThatShareItsTerminalOrItsNeighbourhood(t *testing.T) {
	const file = `{"uplinks": [{"id": "t", "kbps": 512}], "neighbours": [{"a": "10.1.0.1:7070", "c": "10.1.0.3:7070"}], "producers": [
		{"id": "a", "kbps": 128, "uplink": "t", "post": "10.1.0.1:7071"}, {"id": "b", "kbps": 128, "uplink": "t"}, {"id": "c", "kbps": 128}, {"id": "d", "kbps": 128}]}`
	f, err := parse("fleet.json", []byte(file))
	if err != nil {
		t.Fatal(err)
	}
	enrolled := []config.Enrolled{{ID: "a", PublicKey: "A"}, {ID: "b"}, {ID: "c"}, {ID: "d"}}
	own, member := f.PostOf(f.Producers[0], enrolled), f.PostOf(f.Producers[2], enrolled)
	if own.Listen != ":7071" || len(own.Members) != 2 || member.Address != "10.1.0.1:7071" || member.PublicKey != "A" || f.PostOf(f.Producers[3], enrolled) != nil {
		t.Errorf("the post has %+v, and a member %+v", own, member)
	}
	for _, change := range [][2]string{{":7071", ":7070"}, {":7071", ":0"}, {":7071", ""}, {`"id": "d"`, `"id": "d", "post": "10.1.0.4:7071"`}} {
		if _, err := parse("fleet.json", []byte(strings.Replace(file, change[0], change[1], 1))); err == nil {
			t.Errorf("it takes %s", change[1])
		}
	}
}
