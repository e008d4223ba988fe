package replies

import (
	"math/bits"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/base/durable"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// KeepOnly leaves in the file in dir just what is known of the reports that go on to the next operation, so that no receipt takes anything back.
// The hubs then send all that they have again.
func KeepOnly(dir string, goesOn func(report.OriginID) bool) error {
	b := openFile(filepath.Join(dir, fileName))
	told := b.seen.post(goesOn)
	for _, answer := range b.answers {
		answer.To = slices.DeleteFunc(answer.To, func(id report.OriginID) bool { return !goesOn(id) })
		if len(answer.To) == 0 {
			continue
		}
		if told.Replies = append(told.Replies, answer); b.texted[answer.Key] {
			told.Texted = append(told.Texted, answer.Key)
		}
	}
	return durable.WriteFile(b.path, slices.Concat(recordOf(fromGuest, told), recordOf(leftStation, b.left.post(goesOn))))
}

// post names some of a set.
func (s originSet) post(isWanted func(report.OriginID) bool) *call.Post {
	var ids []report.OriginID
	for word := range s {
		for rest := s[word]; rest != 0; rest &= rest - 1 {
			id := word
			if id.Counter = word.Counter*64 + uint64(bits.TrailingZeros64(rest)); isWanted(id) {
				ids = append(ids, id)
			}
		}
	}
	if len(ids) == 0 {
		return &call.Post{}
	}
	return &call.Post{Replies: []call.Reply{{To: ids}}}
}

// Forget deletes the file in dir.
func Forget(dir string) error { return os.RemoveAll(filepath.Join(dir, fileName)) }
