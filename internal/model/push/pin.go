package push

import (
	"slices"
	"strconv"
	"strings"

	"crest/internal/model/geo"
)

// A key that is told ends with its scene's position. A grid would miss a long move within a square, and repeat a push for a short one across an edge.
const pinMark = "@"

func withPin(key string, at geo.Point) string {
	text := append(append(make([]byte, 0, 64), key...), pinMark...)
	text = append(strconv.AppendInt(text, int64(at.Lat), 36), ',')
	return string(strconv.AppendInt(text, int64(at.Lon), 36))
}

func pinOf(key string) geo.Point {
	latText, lonText, _ := strings.Cut(key[strings.LastIndex(key, pinMark)+1:], ",")
	lat, _ := strconv.ParseInt(latText, 36, 32) // withPin wrote them.
	lon, _ := strconv.ParseInt(lonText, 36, 32)
	return geo.Point{Lat: int32(lat), Lon: int32(lon)}
}

// pinned returns the items with their positions in their keys. One that has only wavered keeps the position that was told.
func (q *Queue) pinned(items []Item) []Item {
	var told map[string]string
	keyOf := func(item *Item, bare string) string {
		key := withPin(bare, item.Pin)
		if q.Told[key] {
			return key
		} else if told == nil {
			told = q.toldPins()
		}
		if was, isTold := told[bare]; isTold && pinOf(was).Distance(item.Pin) <= item.WaverM {
			return was
		}
		return key
	}
	items = slices.Clone(items)
	for i := range items {
		if item := &items[i]; item.WaverM > 0 {
			item.Keys, item.Returned = slices.Clone(item.Keys), slices.Clone(item.Returned)
			for _, keys := range [][]string{item.Keys, item.Returned} {
				for j := range keys {
					keys[j] = keyOf(item, keys[j])
				}
			}
		}
	}
	return items
}

// toldPins has each told key with a position, under the rest of it. Of two, the greater stands.
func (q *Queue) toldPins() map[string]string {
	told := make(map[string]string, len(q.Told))
	for key := range q.Told {
		if i := strings.LastIndex(key, pinMark); i >= 0 {
			told[key[:i]] = max(told[key[:i]], key)
		}
	}
	return told
}
