package intake

import (
	"path/filepath"
	"slices"
	"strings"
)

// desk knows which saved forms are still open to their senders. A form opens as it is first
// saved, and closes when someone finishes at a browser that it may have come from.
type desk struct {
	book *notebook
}

// note is what the desk knows of a name: a form's, a sender's, a device's or a tag's.
type note struct {
	// Open is where a form came from, until it is closed.
	Open *visitor `json:"open,omitempty"`
	// BrokeOff means that this form has been saved only from posts that broke off.
	BrokeOff bool `json:"broke_off,omitempty"`
	// ResumedAt is the version that this form last saved without finding those before it, which are elsewhere or in an ended operation.
	ResumedAt int `json:"resumed_at,omitempty"`
	// Branches has the ids, between spaces, of the forms that this one's changed words became when their posts broke off.
	Branches string `json:"branches,omitempty"`
	// Played has a print, between spaces, of each of the last texts that this form saved in a drill.
	Played string `json:"played,omitempty"`
	// Closed means that nobody can act as this form or this sender again.
	Closed bool `json:"closed,omitempty"`
	// Left means that someone has finished on this form's page. Back and Forward may load that link again.
	Left bool `json:"left,omitempty"`
	// Successor is the present sender at a device that has been handed on.
	Successor string `json:"successor,omitempty"`
	// Returned means that this tag's browser has been seen to keep it.
	Returned bool `json:"returned,omitempty"`
	// Handed counts those who have finished at this device, under this tag, or among these tagKeepers.
	Handed int `json:"handed,omitempty"`
}

// visitor is all that tells one browser from another.
type visitor struct {
	// Senders are the names that it has gone by: in its cookie, on its form and in the log.
	Senders []string `json:"senders"`
	// Device and Tag are set only if it keeps no cookies. Many browsers may look like one device.
	Device string `json:"device,omitempty"`
	Tag    string `json:"tag,omitempty"`
}

func newDesk(dir string) *desk {
	return &desk{openNotebook(filepath.Join(dir, notebookFile))}
}

func (d *desk) isClosed(name string) bool { return d.book.read(name).Closed }

// handovers rises whenever someone finishes at what may be a visitor's browser. It closes the pages that have saved nothing, and so have no note.
func (d *desk) handovers(v visitor) int {
	d.book.mu.Lock()
	defer d.book.mu.Unlock()
	byOtherBrowsers := d.book.peek(v.tagKeepers()).Handed - d.book.peek(v.Tag).Handed
	return d.book.peek(v.Device).Handed - byOtherBrowsers
}

// tagKeepers names all the browsers that look like a visitor's, and have returned a tag from the same address.
func (v *visitor) tagKeepers() string { return v.Device + "/" + addressOfTag(v.Tag) }

// openForm notes where a form came from, and returns false if the form is closed.
func (d *desk) openForm(id string, from visitor) (open bool) {
	d.book.change(func() map[string]note {
		known := d.book.peek(id)
		if open = !known.Closed; !open || known.Open != nil {
			return nil
		}
		return map[string]note{id: {Open: &from}}
	})
	return open
}

// amend changes the note of a form that is open.
func (d *desk) amend(id string, change func(*note)) {
	d.book.change(func() map[string]note {
		known := d.book.peek(id)
		if change(&known); known.Open == nil || known == d.book.peek(id) {
			return nil
		}
		return map[string]note{id: known}
	})
}

// maxBranches is how many of a form's latest Branches are noted.
const maxBranches = 8

func (d *desk) noteBranch(id, branch string) {
	d.amend(id, func(n *note) {
		if all := strings.Fields(n.Branches); !slices.Contains(all, branch) {
			n.Branches = strings.Join(append(all[max(len(all)+1-maxBranches, 0):], branch), " ")
		}
	})
}

func (d *desk) noteReturned(tag string) {
	d.book.change(func() map[string]note {
		if d.book.peek(tag) != (note{}) {
			return nil
		}
		return map[string]note{tag: {Returned: true}}
	})
}

// finish closes the form on whose page a visitor has finished, every other that
// may be the same browser's, and their senders. It does so once for each page.
func (d *desk) finish(id string, leaver visitor) {
	d.book.change(func() map[string]note {
		page := d.book.peek(id)
		if page.Left {
			return nil
		}
		changed := map[string]note{}
		// The page for a photo may be open in another browser than the form was, whose other reports are not the leaver's.
		if page.Open != nil && d.mayBeOneBrowser(&leaver, page.Open) {
			leaver.Senders = slices.Concat(leaver.Senders, page.Open.Senders)
			if leaver.Tag == "" && leaver.Device == page.Open.Device { // The receipt for a photo carries no tag.
				leaver.Tag = page.Open.Tag
			}
		}
		senders := slices.Clone(leaver.Senders)
		for _, name := range d.book.notes.Keys() {
			if from := d.book.peek(name).Open; from != nil && d.mayBeOneBrowser(&leaver, from) {
				changed[name], senders = note{Closed: true}, append(senders, from.Senders...)
			}
		}
		for _, name := range senders {
			changed[name] = note{Closed: true}
		}
		if leaver.Device != "" {
			changed[leaver.Device] = note{Closed: true, Successor: newName(), Handed: d.book.peek(leaver.Device).Handed + 1}
			if tag := d.book.peek(leaver.Tag); tag.Returned {
				changed[leaver.Tag] = note{Returned: true, Handed: tag.Handed + 1}
				changed[leaver.tagKeepers()] = note{Handed: d.book.peek(leaver.tagKeepers()).Handed + 1}
			}
		}
		changed[id] = note{Closed: true, Left: true}
		return changed
	})
}

// is reports whether two visitors are surely one browser.
func (v *visitor) is(other *visitor) bool {
	sameSender := slices.ContainsFunc(other.Senders, func(name string) bool { return slices.Contains(v.Senders, name) })
	return sameSender || v.Tag != "" && v.Tag == other.Tag
}

func (d *desk) mayBeOneBrowser(leaver, other *visitor) bool {
	lookAlike := leaver.Device != "" && leaver.Device == other.Device
	// A browser that keeps its tag would have returned it, and not been given another at that address.
	toldApart := d.book.peek(leaver.Tag).Returned && addressOfTag(leaver.Tag) == addressOfTag(other.Tag)
	return leaver.is(other) || lookAlike && !toldApart
}
