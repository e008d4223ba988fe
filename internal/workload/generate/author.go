package generate

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"crest/internal/model/report"
	"crest/internal/workload"
)

// author writes the reports of one slice.
type author struct {
	*land
	dice
	// own is restarted for each person, to give what is the same in all their reports.
	own   dice
	style *stylist
	slice uint64
	// The report being written is the slice's n-th, and arrives at this time from Start.
	n  uint64
	at time.Duration
	// facts are those of the report being written, or nil.
	facts *workload.Facts
}

func newAuthor(r *land, slice uint64) *author {
	return &author{land: r, dice: newDice(keySlice, r.Seed, slice), own: newDice(), style: newStylist(r.world), slice: slice}
}

func (a *author) begin(n uint64, at time.Duration) { a.n, a.at, a.facts = n, at, nil }

// noteScene records where the report's event is, and whether its pin shows that. Only the region case keeps such facts.
func (a *author) noteScene(at xy, pinned bool) {
	if a.Phase == "" {
		return
	}
	a.facts = new(workload.Facts)
	a.facts.Lat, a.facts.Lon = a.degrees(at)
	if pinned {
		a.facts.Links = append(a.facts.Links, workload.Ground)
	}
}

// linkName records that the report calls a place by a name.
func (a *author) linkName(spot *place, name string) {
	if a.facts == nil {
		return
	}
	a.facts.Links = append(a.facts.Links, nameKey(name))
	if slices.Contains(spot.name[:spot.listed], name) {
		a.facts.Links = append(a.facts.Links, workload.Ground)
	}
}

// stranger returns the key of a person who sends only this report.
func (a *author) stranger() uint64 { return mix(keyStranger, a.Seed, a.slice, a.n) }

// witnessOf returns who reports e: mostly a stranger, sometimes one of its
// regulars, or a volunteer who enters many people's reports on one tablet.
func (a *author) witnessOf(e *event) person {
	key, repeats := a.stranger(), e.regulars > 0
	if repeats && a.chance(0.2) {
		key = mix(keyRegular, a.Seed, e.index, a.Uint64N(uint64(e.regulars)))
	}
	c := a.cloudletOf(a.own.restart(key), e)
	if repeats && a.chance(0.02) {
		key = mix(keyVolunteer, a.Seed, c.index)
	}
	return a.person(key, c)
}

// cloudletOf returns where a witness of e writes. With districts, one from afar is always in another.
func (a *author) cloudletOf(d dice, e *event) *cloudlet {
	if !d.chance(e.farShare) {
		return e.audience.draw(d)
	}
	if e.shelters != nil && d.chance(0.8) {
		return e.shelters.draw(d)
	}
	for {
		if c := a.cloudlets.draw(d); a.Districts == 0 || c.town.district != e.town.district {
			return c
		}
	}
}

func (a *author) eventReport(e *event) Report {
	p := a.witnessOf(e)
	p.clockError += e.clockError
	where := e.witness(a.dice, a.epochs(a.at))
	pin, atScene := a.pin(&p, where)
	if a.Phase != "" && p.cloudlet.town.district != e.town.district && a.chance(0.7) {
		// Most evacuees leave the pin where their phone puts it.
		p.relative, atScene = true, false
		pin, _ = a.pin(&p, p.cloudlet.at.plus(a.scatter(40)))
	}
	if d := a.own.restart(keyRelative, p.key); d.chance(a.Relatives) {
		p.relative = true
		pin, atScene = a.fix(e.at.plus(d.heading(d.between(15_000, 150_000)))), false
	}
	a.noteScene(e.at, atScene)
	text, tags := a.describe(e, &p, where, atScene)
	return a.send(&p, e.truth, text, tags, pin)
}

// householdReport is one home's own trouble. Homes are drawn from a pool twice
// the size of an epoch's household reports, so some write more than once.
func (a *author) householdReport() Report {
	pool := 1 + uint64(2*householdShare*a.reportsIn(a.Epoch))
	key := mix(keyHousehold, a.Seed, uint64(a.at/a.Epoch), a.Uint64N(pool))
	c := a.cloudlets.draw(a.own.restart(key))
	p := a.person(key, c)
	k := pick(a.own, a.householdKinds)
	// A home with the same trouble inside a major event would be part of it.
	for !c.town.clear(p.home, 0, k.Family) {
		p.home = p.home.plus(a.own.scatter(500))
	}
	s := a.Speech[p.language]
	v := slots{word: pair(pick(a.own, a.Words))[p.language], town: c.town.name}
	v.place = s.say(a.own, "address", &v)
	v.what = a.wording(k, &p)
	return a.sendFromHome(&p, "home-", "household", &v, k)
}

// pleaReport is from someone whose life is in danger, in words that no kind has. Some write again.
func (a *author) pleaReport() Report {
	pool := 1 + uint64(a.Pleas*a.reportsIn(a.Epoch))
	key := mix(keyPlea, a.Seed, uint64(a.at/a.Epoch), a.Uint64N(pool))
	p := a.person(key, a.cloudlets.draw(a.own.restart(key)))
	v := slots{word: pair(pick(a.own, a.Words))[p.language], town: p.cloudlet.town.name}
	v.place = a.Speech[p.language].say(a.own, "address", &v)
	return a.sendFromHome(&p, "plea-", "plea", &v, nil)
}

// sendFromHome sends a report in the named pattern, whose truth is the prefix and its sender.
func (a *author) sendFromHome(p *person, prefix, pattern string, v *slots, k *kind) Report {
	pin, atScene := a.pin(p, p.home)
	text := a.Speech[p.language].say(a.dice, pattern, v)
	a.noteScene(p.home, atScene)
	if strings.Contains(text, v.place) {
		a.linkName(new(place), v.place)
	}
	return a.send(p, prefix+strconv.FormatUint(p.key, 36), text, a.tags(p, k), pin)
}

// chatterReport is about no event, though it may name a landmark or a kind.
func (a *author) chatterReport() Report {
	p := a.person(a.stranger(), a.cloudlets.draw(a.dice))
	landmarks := a.landmarks
	if local := p.cloudlet.town.landmarks; len(local) > 0 && a.chance(0.8) {
		landmarks = local
	}
	v := slots{place: pick(a.dice, landmarks).name[p.language], town: p.cloudlet.town.name}
	where := p.home
	if a.chance(0.6) {
		where = p.cloudlet.at
	}
	pin, _ := a.pin(&p, where)
	return a.send(&p, "", a.Speech[p.language].say(a.dice, "chatter", &v), a.tags(&p, nil), pin)
}

// talkReport is a stranger's word on e that does not report it, in the named pattern.
func (a *author) talkReport(e *event, pattern string) Report {
	p := a.person(a.stranger(), e.audience.draw(a.dice))
	v := slots{what: pick(a.dice, e.kind.Say[p.language]), place: a.mention(e.knownAt(a.epochs(a.at)), &p, false), town: e.town.name}
	if own := e.kind.Over[p.language]; len(own) > 0 && (pattern == "deny" || pattern == "allclear") && a.chance(0.6) {
		pattern, v.what = "over", pick(a.dice, own)
	}
	where := p.home
	if pattern != "ask" && a.chance(0.6) {
		where = e.at
	}
	pin, _ := a.pin(&p, where)
	return a.send(&p, "", a.Speech[p.language].say(a.dice, pattern, &v), a.tags(&p, nil), pin)
}

// wording returns how someone says what k's trouble is.
func (a *author) wording(k *kind, p *person) string {
	if free := k.Free[p.language]; len(free) > 0 && a.chance(a.Noise.Free) {
		return pick(a.dice, free)
	}
	return pick(a.dice, k.Say[p.language])
}

// spamReport is one device's false alarm, sent more often than most real events are.
func (a *author) spamReport() Report {
	p := a.person(mix(keySpammer, a.Seed), a.spam.audience.items[0])
	p.anonymous = false
	text := a.Speech[p.language].say(a.dice, "spam", &slots{place: a.spam.name[p.language]})
	return a.send(&p, "", text, nil, a.location(a.spam.at, 10))
}

func (a *author) send(p *person, truth, text string, tags []string, pin *report.Location) Report {
	received := a.Start.Add(a.at).Truncate(time.Millisecond)
	line := workload.Line{
		Report: report.Report{
			ID:       strconv.FormatUint(a.slice, 36) + "-" + strconv.FormatUint(a.n, 36),
			Time:     p.claimedTime(a.dice, received),
			Text:     a.style.write(a.dice, p, text),
			Tags:     tags,
			Location: pin,
		},
		Producer: p.cloudlet.id,
		Received: received,
	}
	if !p.anonymous {
		line.Reporter = strconv.FormatUint(p.key>>8, 36)
	}
	photos := 0.115
	if truth == "" {
		photos = 0.02
	}
	if a.chance(photos) {
		line.PhotoCount = pick(a.dice, []int{1, 1, 1, 1, 1, 1, 2, 3})
	}
	if a.facts != nil {
		a.facts.Producer, a.facts.ID = line.Producer, line.ID
	}
	return Report{Line: line, Truth: truth, Facts: a.facts}
}
