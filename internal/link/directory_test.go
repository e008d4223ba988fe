package link

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
)

const someKey, anotherKey = "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=", "BAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="

func TestACloudletStartsFromTheHubsThatItLastHeardOf(t *testing.T) {
	given, file := []string{"old:1", "nat:2"}, filepath.Join(t.TempDir(), "hubs")
	heard := Directory{Number: 5, Keys: []string{anotherKey}, Links: []string{"new:3"}, Gone: []string{"old:1"}}
	first := CloudletOptions{Hubs: given, HubKeys: []string{someKey}, Following: Following{Files: []string{file}, Dial: given}}
	if err := os.WriteFile(file, slices.Concat(newFollower(new(first)).settings, heard.Encode()), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		change func(*CloudletOptions)
		want   []string
	}{
		"as it was":         {func(*CloudletOptions) {}, []string{anotherKey, "new:3", "nat:2"}},
		"with --hubs":       {func(o *CloudletOptions) { o.Following.KeysOnly = true }, []string{anotherKey, "old:1", "nat:2"}},
		"with new settings": {func(o *CloudletOptions) { o.Following.Dial = given[:1] }, []string{someKey, "old:1", "nat:2"}},
	} {
		o := first
		c.change(&o)
		if newFollower(&o); !slices.Equal(slices.Concat(o.HubKeys, o.Hubs), c.want) {
			t.Errorf("%s: it trusts %v at %v", name, o.HubKeys, o.Hubs)
		}
	}
}

func FuzzDirectory(f *testing.F) {
	f.Add(Directory{Number: 5, Keys: []string{someKey}, Links: []string{"hub:8443"}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if d, err := decodeDirectory(data); err == nil {
			if again, err := decodeDirectory(d.Encode()); err != nil || !reflect.DeepEqual(d, again) {
				t.Errorf("%+v comes back as %+v, %v", d, again, err)
			}
		}
	})
}
