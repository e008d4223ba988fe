package generate

// describe returns the text and tags of a report of e by someone who saw it at
// where. A report whose pin does not show the scene nearly always names it, which
// leaves about 3% that nobody could assign.
func (a *author) describe(e *event, p *person, where xy, atScene bool) (text string, tags []string) {
	k, spot, s := e.kind, e.place, a.Speech[p.language]
	if e.related != nil && a.chance(0.35) {
		k = e.related
	}
	if a.chance(e.markShare) {
		spot = e.nearestMark(where)
	}
	spot = spot.knownAt(a.epochs(a.at))
	v := slots{what: a.wording(k, p), town: e.town.name}
	tags = a.tags(p, k)

	named := a.chance(0.62) || !atScene && a.chance(0.85)
	hashtag := named && spot.hashtags != nil && a.chance(a.Noise.Hashtag)
	pattern := "unnamed"
	if named && (!hashtag || a.chance(0.6)) {
		pattern, v.place = "named", a.mention(spot, p, atScene)
		a.linkName(spot, v.place)
		if !e.sharesSpot && a.chance(0.04) {
			pattern = "vague"
		}
	}
	text = s.say(a.dice, pattern, &v)
	if a.namesTown(e, p) {
		text += " " + s.say(a.dice, "intown", &v)
	}
	if hashtag {
		tag := a.favourite(spot.hashtags, p.cloudlet, spot)
		a.linkName(spot, spot.nameIn(tag))
		if a.chance(0.5) {
			tags = append(tags, tag)
		} else {
			text += " " + tag
		}
	}
	return text, tags
}

// namesTown reports whether p says in which town e is, which those who are elsewhere often do.
func (a *author) namesTown(e *event, p *person) bool {
	switch {
	case a.chance(0.06):
		return true
	case p.relative:
		return e.sharesName || a.chance(0.8)
	case p.cloudlet.town != e.town:
		return e.sharesName || a.chance(0.4)
	}
	return false
}

// mention returns what a person calls a place. Only someone whose pin is there
// uses the bare word, which many places share.
func (a *author) mention(spot *place, p *person, atScene bool) string {
	switch u := a.Float64(); {
	case u < 0.3 && len(spot.nicknames) > 0:
		return a.favourite(spot.nicknames, p.cloudlet, spot)
	case u > 0.94 && atScene:
		return spot.word[p.language]
	case u > 0.86:
		return spot.name[1-p.language]
	}
	return spot.name[p.language]
}

// favourite mostly returns the one of a place's names that has caught on at the cloudlet.
func (a *author) favourite(names []string, c *cloudlet, spot *place) string {
	if a.chance(0.1) {
		return pick(a.dice, names)
	}
	return names[mix(c.index, uint64(int64(spot.at.x)))%uint64(len(names))]
}

// tags returns a label for the kind, if there is one, and tags that everyone
// uses. Each cloudlet's form offers its own label for a kind.
func (a *author) tags(p *person, k *kind) (tags []string) {
	if k != nil && a.chance(a.Noise.Tagged) {
		if a.chance(0.02) { // a slip of the finger
			k = pick(a.dice, a.householdKinds)
		}
		labels := k.Tags[p.language]
		tags = append(tags, labels[p.cloudlet.index%uint64(len(labels))])
	}
	if a.chance(0.18) {
		tags = append(tags, a.Speech[p.language].say(a.dice, "commontag", &slots{town: squash(p.cloudlet.town.name)}))
	}
	return tags
}
