package history

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// naming follows which IDs stand for which scenes. After a merge or a split,
// there are several possibilities until the next ranking settles them.
type naming struct {
	ids    map[int][]string
	scenes map[string][]int
	// ever holds each ID with every scene that it has stood for.
	ever map[pairing]bool
}

type pairing struct {
	id    string
	scene int
}

// checkIDs checks that a scene keeps its ID, and an ID its scene, but for
// announced changes.
func (j *judge) checkIDs() {
	j.named = map[string]int{}
	n := naming{map[int][]string{}, map[string][]int{}, map[pairing]bool{}}
	mergedInto := map[string]string{}
	for _, e := range j.ledger {
		for _, change := range e.Changes {
			if change.reshapes() {
				j.reshape(n, change)
				follow(mergedInto, change)
			} else if change.leads() {
				j.followLead(mergedInto, change)
			}
		}
		rules := j.rulesOf(e)
		for _, event := range e.Shown() {
			if IsProvisional(event.ID) {
				j.fail(IDs, "%v is published with the provisional ID %s", e.Edition, event.ID)
			}
			// A revision or a late epoch may go by an ID as it was before a merge or a split.
			scenes := j.scenesOf(event, rules)
			if !e.regular && rules.isHalf(scenes) {
				continue // see checkHalves
			}
			if e.regular || !slices.ContainsFunc(scenes, func(scene int) bool { return n.ever[pairing{event.ID, scene}] }) {
				j.bind(n, e, event.ID, scenes)
			}
		}
	}
	j.checkLookups(mergedInto)
}

func follow(mergedInto map[string]string, change Change) {
	for _, to := range change.To {
		for _, from := range change.From {
			if change.Type == "merge" {
				mergedInto[from] = to
			}
		}
		delete(mergedInto, to)
	}
}

func (j *judge) reshape(n naming, change Change) {
	var scenes []int
	for _, id := range change.From {
		scenes = append(scenes, j.withHalves(n.scenes[id]...)...)
	}
	if change.Ruling == 0 && j.repeatsRuledSplit(change) {
		return // It lets no scene take another ID.
	} else if change.Ruling == 0 {
		j.fail(IDs, "announcement %d is a %s of %v into %v, which no ruling and no evidence calls for", change.Seq, change.Type, change.From, change.To)
	}
	for _, scene := range slices.Compact(slices.Sorted(slices.Values(scenes))) {
		// After a split that no ranking has settled, the scene may be under another part.
		others := slices.DeleteFunc(slices.Clone(n.ids[scene]), func(id string) bool { return slices.Contains(change.From, id) })
		n.ids[scene] = append(others, change.To...)
	}
	for _, id := range change.To {
		// What an ID took in before it was merged away may since have been split off again.
		if own, ranked := j.named[id]; ranked && !slices.Contains(scenes, own) {
			j.fail(IDs, "announcement %d reuses %s, which stood for another event", change.Seq, id)
		}
		n.scenes[id] = scenes
	}
}

// repeatsRuledSplit reports whether a split only tells of reports that take a way which a ruling's split announced within the window.
// A part that was not ranked at once gets its reports later, and the hubs cannot tell those from reports that they have shown since.
func (j *judge) repeatsRuledSplit(change Change) bool {
	isThatWay := func(ruled Change) bool {
		isRecent := ruled.Seq < change.Seq && change.Epoch-ruled.Epoch <= int64(j.Settings.Window)
		return isRecent && ruled.Ruling != 0 && ruled.Type == Split && slices.Equal(ruled.From, change.From) && slices.Equal(ruled.To, change.To)
	}
	hasItsMove := func(e entry) bool {
		return slices.ContainsFunc(e.Changes, func(c Change) bool { return c.Seq == change.Seq }) &&
			slices.ContainsFunc(e.Moved, func(m Move) bool { return slices.Equal([]string{m.From, m.To}, change.To) })
	}
	return change.Type == Split && slices.ContainsFunc(j.ledger, hasItsMove) &&
		slices.ContainsFunc(j.ledger, func(e entry) bool { return slices.ContainsFunc(e.Changes, isThatWay) })
}

func (j *judge) bind(n naming, e entry, id string, scenes []int) {
	for _, scene := range scenes {
		name := j.Scenes[scene].Name
		if before := n.scenes[id]; len(before) > 0 && !slices.Contains(before, scene) {
			j.fail(IDs, "%v gives %s the ID %s, which stood for %s", e.Edition, name, id, j.Scenes[before[0]].Name)
		}
		if before := n.ids[scene]; len(before) > 0 && !slices.Contains(before, id) {
			j.fail(IDs, "%v gives %s the ID %s in place of %v, unannounced", e.Edition, name, id, before)
		}
		n.ids[scene], n.ever[pairing{id, scene}] = []string{id}, true
		if _, ok := j.named[id]; !ok {
			j.named[id] = scene
		}
	}
	n.scenes[id] = scenes
}

// checkLookups checks that at the end every hub still knows each ID that was
// ever ranked, and where an announced merge took it.
func (j *judge) checkLookups(mergedInto map[string]string) {
	known := map[string]int{}
	for _, r := range slices.Concat(j.Lookups, j.Leads) {
		l := r.Value
		known[l.ID]++
		want := mergedInto[l.ID]
		if want == "" && IsProvisional(l.ID) {
			continue // It was announced after the last ranking that was read.
		}
		for range len(mergedInto) {
			want = cmp.Or(mergedInto[want], want)
		}
		if l.MergedInto != want {
			j.fail(IDs, "%s says that %s is merged into %q, and the announcements say %q", r.Hub, l.ID, l.MergedInto, want)
		}
		if scene, ok := j.named[l.ID]; ok && !j.reshaped(l.ID) && scene != sceneOf(j.Scenes, l.Location, l.Title) {
			j.fail(IDs, "%s no longer places %s at %s", r.Hub, l.ID, j.Scenes[scene].Name)
		}
	}
	for _, e := range j.ledger {
		for _, event := range e.Shown() {
			if known[event.ID] < len(j.Holdings) {
				j.fail(IDs, "a hub no longer knows %s, which %v ranked", event.ID, e.Edition)
				return
			}
		}
	}
}

func (j *judge) reshaped(id string) bool {
	return slices.ContainsFunc(j.announced, func(c Change) bool {
		return c.reshapes() && slices.Contains(slices.Concat(c.From, c.To), id)
	})
}

// serial returns the number in an ID. Events are numbered as they are founded.
func serial(id string) int {
	if IsProvisional(id) {
		return afterAllIDs
	}
	n, _ := strconv.Atoi(id[strings.LastIndex(id, "-")+1:])
	return n
}
