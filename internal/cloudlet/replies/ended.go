package replies

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"crest/internal/base/durable"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// Nobody knows whether a sender has read an answer, and the hubs send none again after a switch. So each real operation that has ended has a file
// with the answers on the calls that stayed there, until it is purged. Only receipts read it.

const endedPrefix = fileName + "-of-"

func endedPath(dir string, id operation.ID) string {
	return filepath.Join(dir, fmt.Sprint(endedPrefix, int64(id)))
}

// KeepEnded saves the answers that KeepOnly is about to drop. Calling it again after that changes nothing.
func KeepEnded(dir string, ended operation.ID, goesOn func(report.OriginID) bool) error {
	left := &call.Post{}
	for _, answer := range openFile(filepath.Join(dir, fileName)).answers {
		if answer.To = slices.DeleteFunc(answer.To, goesOn); len(answer.To) > 0 {
			left.Replies = append(left.Replies, answer)
		}
	}
	if len(left.Replies) == 0 {
		return nil
	}
	return durable.WriteFile(endedPath(dir, ended), recordOf(fromGuest, left))
}

func openEnded(dir string) map[operation.ID]*Box {
	all := map[operation.ID]*Box{}
	files, _ := os.ReadDir(dir) // Its log could not have been opened.
	for _, file := range files {
		number, isEnded := strings.CutPrefix(file.Name(), endedPrefix)
		if id, err := strconv.ParseInt(number, 10, 64); isEnded && err == nil {
			all[operation.ID(id)] = openFile(endedPath(dir, operation.ID(id)))
		}
	}
	return all
}

// ForgetEnded deletes the answers of some operations.
func (b *Box) ForgetEnded(purged []operation.ID) (err error) {
	for _, id := range purged {
		b.mu.Lock()
		delete(b.ended, id)
		b.mu.Unlock()
		err = errors.Join(err, os.RemoveAll(endedPath(filepath.Dir(b.path), id)))
	}
	return err
}

// WasAnswered reports whether a report has an answer from an ended operation.
func (b *Box) WasAnswered(origin report.OriginID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, ended := range b.ended {
		if ended.seen.has(origin) {
			return true
		}
	}
	return false
}
