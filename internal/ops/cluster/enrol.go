package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"crest/internal/base/ports"
	"crest/internal/model/config"
	"crest/internal/model/fleet"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/ops/client"
)

// Enrolment describes a cloudlet that is to join a running cluster, or get a new key.
type Enrolment struct {
	fleet.Enrolment
	// Dir is the cluster's folder, if it is at hand.
	Dir string
	// Out is the settings file to write. With Dir, it has its place in the folder.
	Out string
	// Form is where the cloudlet takes reports, and Dial where it reaches the
	// hubs. Both have defaults.
	Form string
	Dial []string
	// Mirrored is the hubs' word that it has a mirror. Its earlier file, if at hand, knows better.
	Mirrored bool
	// Was is where the hubs had it before, or nil.
	Was *ranking.Location
}

// Enrol makes a key, tells a hub its public half, and writes the one file that
// the cloudlet runs from. A file that the cloudlet had before keeps its settings, but no secret.
func Enrol(ctx context.Context, hub *client.Client, e Enrolment) (Node, *client.Welcome, error) {
	if err := e.Validate(); err != nil {
		return Node{}, nil, err
	}
	c := &Cluster{Remote: true}
	if e.Dir != "" {
		loaded, editing, err := loadToEdit(e.Dir)
		if err != nil {
			return Node{}, nil, err
		}
		defer editing.release()
		c = loaded
		e.Out = c.settingsPath(config.CloudletKind, e.ID)
	}
	inheritsDial := len(e.Dial) == 0
	d, settings, err := c.draftEnrolment(&e)
	if err != nil {
		return Node{}, nil, err
	}
	e.PublicKey = d.publicKey
	welcome, err := hub.Enrol(ctx, e.Enrolment)
	if err != nil {
		return Node{}, nil, err
	}
	isNew := func(key string) bool { return !slices.Contains(settings.HubKeys, key) }
	if hubsHaveChanged := settings.HubKeys != nil && slices.ContainsFunc(welcome.HubKeys, isNew); inheritsDial && hubsHaveChanged {
		// The earlier addresses stay, since the hubs may not know what a NAT calls them.
		e.Dial = slices.Concat(welcome.Dial, slices.DeleteFunc(e.Dial, func(address string) bool { return slices.Contains(welcome.Dial, address) }))
	}
	settings.Site = siteAt(welcome.Cloudlet.Location)
	if was := siteAt(e.Was); was != nil && settings.Site != nil && *was != *settings.Site {
		settings.MovedFrom = was
	}
	if err := c.saveEnrolment(d, settings, e.Dial, welcome); err != nil {
		return Node{}, nil, fmt.Errorf("%s is enrolled, but has no file: %w; put that right, and enrol it again with --replace", e.ID, err)
	}
	return d.Node, welcome, nil
}

func siteAt(at *ranking.Location) *report.Site {
	if at == nil {
		return nil
	}
	return new(report.Site(geo.FromDegrees(at.Lat, at.Lon)))
}

// Earlier returns the settings that an enrolment would replace, and the mirror that the cluster's
// folder has for the cloudlet. Either is nil if there is none.
func (e Enrolment) Earlier() (settings *config.Cloudlet, mirror *Node) {
	path := cmp.Or(e.Out, e.ID+".json")
	if e.Dir != "" {
		c, err := Load(e.Dir)
		if err != nil {
			return nil, nil
		}
		path = c.settingsPath(config.CloudletKind, e.ID)
		if i := slices.IndexFunc(c.Mirrors, hasID(e.ID)); i >= 0 {
			mirror = &c.Mirrors[i]
		}
	}
	var file cloudletFile
	if readSettings(path, config.CloudletKind, &file) != nil {
		return nil, mirror
	}
	return &file.Cloudlet, mirror
}

// draftEnrolment does all that can fail before the hub is told.
func (c *Cluster) draftEnrolment(e *Enrolment) (*draft, config.Cloudlet, error) {
	e.Out = cmp.Or(e.Out, e.ID+".json")
	var earlier cloudletFile
	if !isAbsent(e.Out) && (readSettings(e.Out, config.CloudletKind, &earlier) != nil || earlier.ID != e.ID) {
		return nil, config.Cloudlet{}, fmt.Errorf("%s exists, and is not the settings of cloudlet %s; move it away", e.Out, e.ID)
	}
	mirrored := earlier.Mirror != nil || earlier.ID == "" && e.Mirrored
	if mirrored && c.Dir == "" {
		return nil, config.Cloudlet{}, fmt.Errorf("%s has a mirror, which would refuse its new key; enrol it with --dir, which writes the mirror's file too", e.ID)
	}
	if err := unix.Access(filepath.Dir(e.Out), unix.W_OK); err != nil {
		return nil, config.Cloudlet{}, fmt.Errorf("cannot write %s: %w", e.Out, err)
	}
	s := earlier.Cloudlet
	s.HTTP, s.Token = cmp.Or(e.Form, s.HTTP), statusToken() // the old one may have gone with the old key
	if len(e.Dial) == 0 {
		e.Dial = earlier.Dial
	}
	if len(e.Dial) == 0 {
		e.Dial = c.hubLinks()
	}
	if s.HTTP == "" && !c.Remote {
		free, err := ports.Free(1)
		if err != nil {
			return nil, s, err
		}
		s.HTTP = free[0]
	}
	if _, _, err := config.SplitAddress(cmp.Or(s.HTTP, DefaultForm)); err != nil {
		return nil, s, fmt.Errorf("--form: %w", err)
	}
	d, err := newPortable(config.CloudletKind, e.ID, e.Out, nil)
	return d, s, err
}

func (c *Cluster) saveEnrolment(d *draft, s config.Cloudlet, dial []string, welcome *client.Welcome) error {
	if len(dial) == 0 {
		dial = welcome.Dial
	}
	if !c.Remote {
		if err := c.house(config.CloudletKind, d); err != nil {
			return err
		}
	}
	d.encloseRules(config.Pack(welcome.Rules))
	c.ID, s.HTTP = cmp.Or(welcome.Cluster, c.ID), cmp.Or(s.HTTP, welcome.Form, c.firstForm(), DefaultForm)
	s.ReleaseKey = cmp.Or(s.ReleaseKey, welcome.ReleaseKey)
	s.HubKeys, s.Uplink = welcome.HubKeys, welcome.Cloudlet.Uplink
	if err := replaceJSON(d.Config, c.finishCloudlet(d, s, dial)); err != nil || c.Dir == "" {
		return err
	}
	if i := slices.IndexFunc(c.Cloudlets, hasID(d.ID)); i >= 0 {
		c.Cloudlets[i] = d.Node
	} else {
		c.Cloudlets = append(c.Cloudlets, d.Node)
	}
	return errors.Join(c.rekeyMirror(d, s.Token), c.save())
}

// firstForm returns where the first cloudlet takes reports, for hubs whose settings do not say.
func (c *Cluster) firstForm() string {
	var first cloudletFile
	if len(c.Cloudlets) == 0 || readSettings(c.Cloudlets[0].Config, config.CloudletKind, &first) != nil {
		return ""
	}
	return first.HTTP
}

// rekeyMirror lets a cloudlet's mirror, if it has one, accept its new key.
func (c *Cluster) rekeyMirror(d *draft, token string) error {
	i := slices.IndexFunc(c.Mirrors, hasID(d.ID))
	if i < 0 {
		return nil
	}
	var settings mirrorFile
	if err := readSettings(c.Mirrors[i].Config, config.MirrorKind, &settings); err != nil {
		return err
	}
	settings.CloudletKey, settings.Token, c.Mirrors[i].Token = d.publicKey, token, d.Token
	return replaceJSON(c.Mirrors[i].Config, settings)
}
